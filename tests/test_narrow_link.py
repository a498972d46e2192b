"""A hub behind a narrow link. The test makes its own network namespaces, and skips without the right to."""

import ctypes
import json
import os
import re
import shutil
import signal
import subprocess
import time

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


def bytes_sent_far() -> int:
    shown = subprocess.run(["ip", "-json", "-stats", "link", "show", "near"], capture_output=True, check=True)
    return json.loads(shown.stdout)[0]["stats64"]["tx"]["bytes"]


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
    sent_before = bytes_sent_far()
    start_far(net, "hub-3")

    is_given_up = lambda: "giving up this hub's etcd member" in log.read_text()
    eventually(lambda: is_given_up() or voting() == 3)
    if is_given_up():
        pytest.fail("the hub threw away what it had received, and started over")
    # A hub that counts as voting has the whole ledger. That crosses the link twice, because etcd's
    # own log still has all of so young a one.
    ledger_bytes = sum(
        file.stat().st_size for file in (net.folder / "hub-3/data/ledger/archive").glob("*.log")
    )
    assert ledger_bytes > 3_000_000
    assert bytes_sent_far() - sent_before < 3.5 * ledger_bytes


def test_a_hub_whose_member_is_far_behind_is_not_ready_and_does_not_count_as_voting(start_far, federation):
    hosts = [f"--host={name}={NEAR}" for name in ("site-1", "hub-1", "hub-2")]
    net = federation(1, "--hubs", 3, "--ids", "shared", *hosts, f"--host=hub-3={FAR}")
    start_far(net, "hub-3")
    net.start("hub-1", "hub-2", "site-1")
    voting = lambda: net.call("site-1", "/v1/status").json().get("hubs_voting")
    is_ready = lambda: net.call("hub-3", "/readyz").status_code == 200
    eventually(lambda: voting() == 3 and is_ready())

    # Only Raft's traffic is slowed. The member still hears its leader, and the hub still reads the
    # ledger from the other members.
    run(
        "tc qdisc add dev near root handle 1: htb",
        "tc class add dev near parent 1: classid 1:3 htb rate 300kbit",
    )
    for port in re.findall(r"peer_port = (\d+)", (net.folder / "hub-3/hub.toml").read_text()):
        run(f"tc filter add dev near parent 1: protocol ip u32 match ip sport {port} 0xffff flowid 1:3")
    rows = "".join(f"p-{n},1,1,70,{n % 2}\n" for n in range(20_000))
    table = "patient_id,encounter_id,hour,HR,SepsisLabel\n" + rows
    net.persist("site-1", "/v1/records", data=table, headers={"Content-Type": "text/csv"})
    eventually(lambda: voting() == 2 and not is_ready())
    for _ in range(100):
        time.sleep(0.05)
        assert voting() == 2
        assert not is_ready()

    run("tc qdisc del dev near root")
    eventually(lambda: voting() == 3 and is_ready())


def test_a_list_is_not_acknowledged_before_its_line_has_a_second_copy(start_far, federation):
    """The list itself crosses the site's uplink in time, and its line of 0.8 MB then needs eight seconds more."""
    hosts = [f"--host={name}={NEAR}" for name in ("site-2", "hub-1")]
    net = federation(2, "--ids", "shared", "--lease", "30s", *hosts, f"--host=site-1={FAR}")
    net.start("hub-1", "site-2")
    start_far(net, "site-1")
    ids = [f"P{number:08}" for number in range(50_000)]
    net.persist("site-2", "/v1/erasure-lists?wait=complete", json={"patient_ids": ids})
    eventually(lambda: net.call("site-1", "/v1/audit-trail").ok)
    narrow = f"nsenter -t {net.processes['site-1'].pid} -n tc qdisc"
    run(f"{narrow} add dev far root tbf rate 800kbit burst 16kb latency 200ms")
    reply = net.call("site-1", "/v1/erasure-lists", json={"patient_ids": ids, "reference": "DSR-1"})
    os.kill(net.processes["site-1"].pid, signal.SIGSTOP)
    run(f"{narrow} del dev far root")
    net.kill("site-1")
    # A machine that is too busy may run out of time, and must then say so.
    assert reply.status_code in (202, 503)
    shutil.rmtree(net.folder / "site-1/data")
    start_far(net, "site-1")
    eventually(lambda: net.call("site-1", "/v1/audit-trail").ok)
    assert reply.status_code == 503 or "DSR-1" in net.call("site-1", "/v1/audit-trail").text
