"""A hub behind a narrow link. The test makes its own network namespaces, and skips without the right to."""

import ctypes
import os
import shutil
import subprocess

import pytest
from federation import eventually

CLONE_NEWNET = 0x40000000
NEAR, FAR = "10.9.0.1", "10.9.0.3"

libc = ctypes.CDLL(None)


def run(*commands):
    for command in commands:
        if subprocess.run(command, shell=True, capture_output=True, check=False).returncode != 0:
            pytest.skip(f"needs to be able to run `{command}`")


def enter(namespace):
    """Moves this thread, and with it the processes that it starts from now on."""
    if libc.setns(namespace, CLONE_NEWNET) != 0:
        raise OSError("cannot enter a network namespace")


@pytest.fixture
def start_far():
    """Puts the test at NEAR. Gives a function that launches a node at FAR, beyond the device `near`."""
    namespaces = [os.open("/proc/thread-self/ns/net", os.O_RDONLY)]

    def enter_new():
        if libc.unshare(CLONE_NEWNET) != 0:
            pytest.skip("needs the right to make a network namespace")
        namespaces.append(os.open("/proc/thread-self/ns/net", os.O_RDONLY))
        run("ip link set lo up")
        return namespaces[-1]

    def start_far(net, name):
        enter(far)
        net.launch(name)
        enter(near)

    try:
        near, far = enter_new(), enter_new()
        run(f"ip link add far type veth peer name near netns /proc/{os.getpid()}/fd/{near}")
        run(f"ip addr add {FAR}/24 dev far", "ip link set far up")
        enter(near)
        run(f"ip addr add {NEAR}/24 dev near", "ip link set near up")
        yield start_far
    finally:
        if len(namespaces) > 1:
            enter(namespaces[0])
        for namespace in namespaces:
            os.close(namespace)


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="journal/hub_never_catches_up_on_slow_link.md",
)
def test_an_emptied_hub_catches_up_over_a_narrow_link_without_starting_over(start_far, federation):
    hosts = [f"--host={name}={NEAR}" for name in ("site-1", "hub-1", "hub-2")]
    net = federation(1, "--hubs", 3, "--ids", "shared", *hosts, f"--host=hub-3={FAR}")
    start_far(net, "hub-3")
    net.start("hub-1", "hub-2", "site-1")
    voting = lambda: net.call("site-1", "/v1/status").json().get("hubs_voting")
    eventually(lambda: voting() == 3)
    # These make a ledger of about 3 MB, which the link cannot carry in less than 24 s.
    for first in range(0, 40_000, 5000):
        rows = "".join(f"p-{n},1,1,70,{n % 2}\n" for n in range(first, first + 5000))
        table = "patient_id,encounter_id,hour,HR,SepsisLabel\n" + rows
        net.persist("site-1", "/v1/records", data=table, headers={"Content-Type": "text/csv"})

    net.kill("hub-3")
    shutil.rmtree(net.folder / "hub-3/data")
    log = net.folder / "hub-3.log"
    log.unlink()
    eventually(lambda: voting() == 2)
    run("tc qdisc add dev near root tbf rate 1mbit burst 16kb latency 100ms")
    start_far(net, "hub-3")

    is_given_up = lambda: "giving up this hub's etcd member" in log.read_text()
    eventually(lambda: is_given_up() or voting() == 3)
    if is_given_up():
        pytest.fail("the hub threw away what it had received, and started over")
