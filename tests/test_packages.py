"""What `scripts/package` makes of the program that is already built, installed outside the checkout."""

import os
import re
import subprocess
import sys
import tomllib
import zipfile
from pathlib import Path

import pytest
from federation import ROOT, TAMSIN

VERSION = tomllib.loads((ROOT / "Cargo.toml").read_text())["workspace"]["package"]["version"]
NAMESPACES = ["unshare", "--mount", "--net", "--pid", "--kill-child", "--mount-proc"]

# Makes a machine on which whatever is installed or started ends with the test. Its /run is empty, so the
# package cannot reach a real systemd.
THROWAWAY_MACHINE = r"""
set -euo pipefail
ip link set lo up
mount -t tmpfs none /run
mount -t tmpfs none /dev/shm
for folder in /etc /usr /var; do
    mkdir -p /run/layers$folder/{upper,work}
    mount -t overlay none -o lowerdir=$folder,upperdir=/run/layers$folder/upper,workdir=/run/layers$folder/work $folder
done
mount -t tmpfs none /tmp
cp ./*.deb /tmp && cd /tmp
rm -f /usr/local/bin/tamsin /etc/dpkg/dpkg.cfg.d/*
mkdir -p /var/lib/tamsin && mount -t tmpfs -o mode=755 none /var/lib/tamsin

as_user() { setpriv --reuid "$1" --regid "$1" --clear-groups "${@:2}"; }
"""


def package(kind: str, folder: Path) -> Path:
    # Compressing a debug build would take longer than all the rest.
    variables = {
        "DPKG_DEB_COMPRESSOR_TYPE": "none",
        "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}",
    }
    command = [ROOT / "scripts/package", "--program", TAMSIN, "--into", folder, kind]
    return Path(subprocess.check_output(command, env=os.environ | variables, text=True).strip())


def run_on_throwaway_machine(script: str, folder: Path) -> str:
    if subprocess.run([*NAMESPACES, "true"], check=False).returncode != 0:
        pytest.skip("needs the right to make namespaces")
    package("deb", folder)
    return subprocess.check_output(
        [*NAMESPACES, "bash", "-c", THROWAWAY_MACHINE + script],
        cwd=folder,
        env={"PATH": "/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"},
        stdin=subprocess.DEVNULL,
        text=True,
        timeout=900,
    )


def test_the_debian_package_runs_the_demo_and_a_purge_keeps_the_nodes(tmp_path: Path) -> None:
    script = """
        dpkg --install --no-triggers tamsin_*.deb
        tamsin --version
        readelf --section-headers /usr/bin/tamsin
        bash -c 'source /usr/share/bash-completion/completions/tamsin && complete -p tamsin'
        systemd-analyze verify --recursive-errors=no tamsin@site-1.service tamsin-backup@site-1.service
        as_user tamsin tamsin demo
        touch /var/lib/tamsin/kept
        dpkg --install --no-triggers tamsin_*.deb
        dpkg --purge --no-triggers tamsin
        test ! -e /usr/bin/tamsin
        as_user tamsin test -e /var/lib/tamsin/kept
    """
    printed = run_on_throwaway_machine(script, tmp_path)
    assert re.search(rf"^tamsin {VERSION} \(wire formats? \d.*folder format \d+\)$", printed, re.MULTILINE)
    assert ".text" in printed and ".symtab" not in printed
    assert "tamsin demo --serve" in printed


def test_the_archive_runs_the_demo_and_has_the_units(tmp_path: Path) -> None:
    subprocess.run(
        ["tar", "-xf", package("archive", tmp_path), "--strip-components=1"], cwd=tmp_path, check=True
    )
    assert (tmp_path / "systemd/tamsin@.service").exists() and (tmp_path / "grafana/tamsin.json").exists()
    printed = subprocess.check_output(["./tamsin", "demo"], cwd=tmp_path, env={}, text=True)
    assert "tamsin demo --serve" in printed


def test_the_wheel_has_every_module_and_takes_a_patient_from_load_to_certificate(
    federation, tmp_path: Path
) -> None:
    wheel = package("wheel", tmp_path)
    source = ROOT / "python/src"
    files = [file for file in source.glob("tamsin/**/*") if file.is_file() and file.suffix != ".pyc"]
    assert {str(file.relative_to(source)) for file in files} <= set(zipfile.ZipFile(wheel).namelist())

    installed = tmp_path / "installed"
    pip = [sys.executable, "-m", "pip", "install", "--quiet", "--no-index", "--no-deps"]
    subprocess.run([*pip, "--target", installed, wheel], check=True)
    story = """if True:
        import sys, pyarrow, tamsin
        folder, program = sys.argv[1:]
        site = tamsin.Client.from_cluster(folder)
        stay = {"encounter_id": "1", "hour": 1}
        rows = [stay | {"patient_id": f"p-{n}", "HR": 70.0 + n, "SepsisLabel": n // 30} for n in range(40)]
        site.load(pyarrow.Table.from_pylist(rows))
        site.settle()
        before = site.predict([{"hour": 1, "HR": 90}])
        (erasure,) = site.erase(["p-7"])
        site.settle()
        assert site.predict([{"hour": 1, "HR": 90}]).model_version != before.model_version
        tamsin.verify(site.certificate(erasure.id), f"{folder}/trust.json", program=program)
        print(tamsin.__version__, tamsin.__file__)
    """
    net = federation(1).start()
    command = [sys.executable, "-c", story, net.folder, Path(TAMSIN).resolve()]
    printed = subprocess.check_output(command, cwd=tmp_path, env={"PYTHONPATH": str(installed)}, text=True)
    assert printed.split() == [VERSION, str(installed / "tamsin/__init__.py")]
