"""What a command has made is on the disk, under its name, before the command says so."""

import re
import subprocess
from collections.abc import Callable
from pathlib import Path

from federation import TAMSIN, Federation, free_ports


def synced_by(calls: Path, *arguments: object) -> set[Path]:
    tracer = ["strace", "-f", "-qq", "-y", "-e", "trace=fsync,fdatasync", "-o", calls]
    subprocess.run([*tracer, TAMSIN, *map(str, arguments)], check=True, capture_output=True)
    return {Path(path) for path in re.findall(r"sync\(\d+<(.*?)>", calls.read_text())}


def test_an_invitation_and_the_folder_that_it_leads_to_outlast_a_power_cut(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net, top = federation(1).start(), tmp_path.resolve()
    net.settle()
    invitation, calls = top / "invitation.json", top / "calls"
    assert {invitation, top} <= synced_by(calls, "invite", net.folder / "site-1", "--output", invitation)
    folder = top / "new/hospital"
    joined = synced_by(calls, "join", folder, "--invitation", invitation, "--port", free_ports(4))
    assert {folder, folder.parent, top} <= joined
