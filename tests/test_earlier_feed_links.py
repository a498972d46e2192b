"""A chart that a feed had linked to an erased chart's number stays out of the model after the upgrade.

Release 58204880 kept such a chart in the number's draft, and gave it none of its own.
`earlier/58204880-feed-links.tar.xz` is a throwaway federation, with its keys, that `write_history` left.
To make it again, run `python tests/test_earlier_feed_links.py PROGRAM_OF_58204880`.
"""

import sys
import tempfile
from pathlib import Path

import federation
from archives import Unpacked, pack
from federation import Federation, eventually, tamsin


def set_aside(net: Federation) -> int:
    net.settle()
    return net.persist("site-2", "/v1/status")["patients_set_aside"]


def erasure_of(net: Federation, id: str) -> dict:
    return net.persist("site-1", "/v1/erasures/find", json={"patient_ids": [id]})["erasures"][0]


def write_history(folder: Path) -> None:
    net = Federation(folder, 2, "--ids", "local", "--lease", "2s").start()
    tamsin("systems", "declare", folder / "site-1", "national")
    for site in net.sites:
        net.load(site, ["anna", *(f"other-{number}" for number in range(8))])
        token = tamsin("token", "create", folder / site, "feed", "--role", "load").split()[0]
        headers = {"Authorization": f"Bearer {token}"}
        net.persist(site, "/v1/links", json={"links": [["anna", "national|11"]]}, headers=headers)
    net.erase("site-1", ["anna"], "fenced")
    assert set_aside(net) == 1
    net.close()


def test_the_chart_gets_a_draft_for_which_the_erasure_waits(tmp_path: Path) -> None:
    net = Unpacked(tmp_path / "net", "58204880-feed-links").start()
    try:
        assert set_aside(net) == 1
        erasure = erasure_of(net, "anna")
        assert (erasure["state"], len(erasure["drafts"])) == ("fenced", 2)
        for draft in erasure["drafts"]:
            review = net.persist("site-1", f"/v1/drafts/{draft}")["review"]
            net.persist("site-1", f"/v1/drafts/{draft}/approve?review={review}", json={})
        eventually(lambda: erasure_of(net, "anna")["state"] == "complete")
        assert erasure_of(net, "site-2|anna")["state"] == "complete"
    finally:
        net.close()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        federation.TAMSIN = sys.argv[1]
        write_history(Path(scratch) / "net")
        pack(Path(scratch) / "net", "58204880-feed-links")
