"""Workers train, and lost runs are swept, on machines that hide processes or start them slowly."""

import asyncio
import json
import os
import resource
import signal
import socket
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import pytest
from federation import TAMSIN, Federation, eventually
from puppetry import PATIENTS, Show, puppet
from test_workers import IN_A_REAL_SLICE, living

from tamsin import machine, tunnel, wire

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root may mount /proc or change its group")

# The group that hidepid exempts is root's by default, so another is named.
HIDING = "mount -t proc -o hidepid=2,gid=65534 proc /proc"
WITHOUT_PRIVILEGES = 'exec setpriv --bounding-set=-all --inh-caps=-all "$@"'
UNDER_HIDEPID = ["unshare", "--mount", "sh", "-c", f"{HIDING} && {WITHOUT_PRIVILEGES}", "-"]
IN_ANOTHER_GROUP = ["setpriv", "--regid=65534", "--clear-groups", "--bounding-set=-all", "--inh-caps=-all"]

RLIMIT_LOCKS = 10
SWEEP = "import json, sys; from tamsin.confinement import sweep; sys.exit(not sweep(json.loads(sys.argv[1])))"
PRIVATE = "from tamsin import machine; machine.keep_memory_private(); print(flush=True); input()"


@needs_root
def test_a_learner_trains_under_hidepid(tmp_path: Path, strings: Path) -> None:
    outlasts_a_glance = """
    import time
    if not (once := Path(os.environ["STRINGS"], "once")).exists():
        once.touch()
        end = time.process_time() + 1.5
        while time.process_time() < end:
            pass
    """
    worker = f"{sys.executable} -m tamsin.worker {puppet(tmp_path, outlasts_a_glance)}"
    subprocess.run([*UNDER_HIDEPID, TAMSIN, "learner", "check", worker], check=True)


@needs_root
def test_under_hidepid_a_worker_may_not_change_its_group(tmp_path: Path, strings: Path) -> None:
    worker = (
        f"setpriv --regid=65533 --clear-groups {sys.executable} -m tamsin.worker {puppet(tmp_path, 'pass')}"
    )
    check = [TAMSIN, "learner", "check", worker]
    subprocess.run(check, check=True)
    hiding = ["unshare", "--mount", "sh", "-c", f'{HIDING} && exec "$@"', "-"]
    done = subprocess.run([*hiding, *check], capture_output=True, text=True, check=False)
    assert done.returncode == 1 and "under `hidepid`" in done.stdout + done.stderr


@needs_root
@pytest.mark.parametrize("sweeper", [UNDER_HIDEPID, IN_ANOTHER_GROUP], ids=["hidepid", "another group"])
def test_a_sweep_ends_a_process_that_it_cannot_list_or_query(sweeper: list[str]) -> None:
    run = machine.whereabouts() | {"number": 1 << 61 | os.getpid()}
    with subprocess.Popen(
        [sys.executable, "-c", PRIVATE], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as trainer:
        assert trainer.stdout.readline()
        resource.prlimit(trainer.pid, RLIMIT_LOCKS, (run["number"], run["number"]))
        sweep = [*sweeper, sys.executable, "-c", SWEEP, json.dumps(run)]
        # A sweep that has killed something may run out of time before it has seen that nothing is left.
        assert any(subprocess.run(sweep, check=False).returncode == 0 for _ in range(3))
        assert trainer.poll() is not None


@needs_root
@pytest.mark.parametrize("victim", ["supervisor", "site"])
def test_a_hidden_fork_of_a_lost_run_is_gone_before_its_patients_erasure_is_complete(
    federation: Callable[..., Federation], tmp_path: Path, strings: Path, victim: str
) -> None:
    forks_once = f"""
    import threading, time
    supervisor = os.getppid()
    {IN_A_REAL_SLICE}
        if (order := Path(os.environ["STRINGS"], "fork")).exists():
            if (child := os.fork()) == 0:
                os.setpgid(0, 0)
                threading.Thread(target=time.sleep, args=[600]).start()
                order.rename(order.with_name(f"family {{supervisor}} {{os.getpid()}}"))
                time.sleep(600)
                os._exit(0)
            os.waitpid(child, 0)
    """
    show = Show(federation, tmp_path, forks_once)
    # The site must notice the loss by itself, although the fork has inherited the worker's connection.
    show.edit("workers.toml", 'timeout = "10m"', 'timeout = "1h"')
    show.net.wrapper = tuple(UNDER_HIDEPID)
    show.begin().settled_version()
    (strings / "fork").touch()
    (erasure,) = show.net.erase("site-1", PATIENTS[:1])
    (family,) = eventually(lambda: list(strings.glob("family *")))
    supervisor, fork = map(int, family.name.split()[1:])
    try:
        if victim == "site":
            show.restart()
        else:
            os.kill(supervisor, signal.SIGKILL)
        eventually(lambda: show.net.persist("site-1", f"/v1/erasures/{erasure}")["state"] == "complete")
        assert fork not in living()
    finally:
        if fork in living():
            os.kill(fork, signal.SIGKILL)


def test_a_worker_that_has_yet_to_speak_is_not_ended_as_idle() -> None:
    async def first_pulses() -> bytes:
        worker, _silent_end = socket.socketpair()
        worker.setblocking(False)
        carrier = tunnel.Carrier(worker, linger_seconds=0)
        carrier.server = await asyncio.start_server(carrier.serve, "127.0.0.1")
        pulses, _site = await asyncio.open_connection(*carrier.server.sockets[0].getsockname())
        while not carrier.site:
            await asyncio.sleep(0)
        reading = asyncio.create_task(pulses.readexactly(2 * len(wire.ALIVE)))
        await asyncio.wait(
            [reading, asyncio.create_task(carrier.watch())], return_when=asyncio.FIRST_COMPLETED
        )
        assert not carrier.ended.is_set()
        return await reading

    assert asyncio.run(first_pulses()) == 2 * wire.ALIVE
