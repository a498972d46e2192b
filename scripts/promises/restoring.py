"""Scenes in which every node is restored with `tamsin restore`, from backups that `tamsin backup` took under load.

The first backups are from the start of the run, so they may be of a history that the ledger has lost since.
"""
import random
import re
import shutil
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from clients import ID, together, until
from keepers import KeeperScenes
from nodes import HUBS, MIRRORED, TAMSIN, now, tamsin

# What a site still has of the time since its backups.
TRAIL, MIRROR, LAST_BACKUP, NOTHING = "its trail", "its mirror", "a last backup of its trail", "nothing"


class RestoringScenes(KeeperScenes):
    def __init__(self, *arguments) -> None:
        super().__init__(*arguments)
        self.first_backed_up_at: dict[str, float] = {}

    def restoring_faults(self) -> dict:
        return {"restore-every-node": (None, lambda: self.every_node_restored(has_only_backups=False)),
                "restore-every-disk": (None, lambda: self.every_node_restored(has_only_backups=True))}

    def backups_of(self, node: str) -> Path:
        return self.out / "backups" / "by-command" / node

    def take_backup(self, node: str, *flags: str) -> set[str]:
        """Runs the command, and returns the patients whose records it backed up."""
        is_site, is_running = node not in HUBS, node in self.running
        before = self.scan(node) if is_site and is_running else set()
        t0, done, t1 = now(), tamsin("backup", self.dir / node, self.backups_of(node), *flags), now()
        self.first_backed_up_at.setdefault(node, t0)
        staying = before & self.scan(node) if before else set()
        files = {kind: Path(path).read_bytes() for path, kind in re.findall(r"Wrote (\S+-(\w+)\.tar)", done.stdout)}
        saved = self.patients_in(files.pop("data", b"")) if is_site else set()
        self.note("backed-up", t0=t0, t1=t1, site=node, is_running=is_running, exit=done.returncode, said=done.stderr[-300:],
                  staying=len(staying), lacks=sorted(staying - saved), long_lived=sorted(files),
                  leaks=sum(len(self.patients_in(content)) + len(ID.findall(content)) for content in files.values()))
        return saved

    def back_up_in_turn(self, nodes: list[str]) -> dict[str, set[str]]:
        """One node after another, so that no two backups are of one moment."""
        until(lambda: all(map(self.model_answers, self.members)), 20)
        return {node: self.take_backup(node) for node in self.rng.sample(nodes, len(nodes))}

    def lose_files(self, node: str, disk: str, but: str = "") -> None:
        for path in self.folder(node, disk).iterdir():
            if path.name != but:
                shutil.rmtree(path) if path.is_dir() else path.unlink()

    def restore_by_command(self, node: str, left: str, rng: random.Random) -> None:
        """A site is given all its backups, and a hub any one. The first try is killed."""
        t0 = now()
        if left == LAST_BACKUP:
            self.take_backup(node, "--no-records")
        for disk in ["data"] if left == MIRROR else self.disks(node):
            self.lose_files(node, disk, but="office" if left == TRAIL and disk == "data" else "")
        source = rng.choice(sorted(self.backups_of(node).glob("*-data.tar"))) if node in HUBS else self.backups_of(node)
        with subprocess.Popen([TAMSIN, "restore", self.dir / node, source], stdout=subprocess.DEVNULL) as first:
            time.sleep(0.1 * rng.random())
            first.kill()
        done = tamsin("restore", self.dir / node, source)
        self.note("restored", t0=t0, site=node, left=left, exit=done.returncode, said=(done.stdout + done.stderr)[-600:])
        self.note("disk", t0=t0, node=node, how="copy", taken=self.first_backed_up_at[node], lost=True)

    def choose_losses(self, keepers: list[str], has_only_backups: bool) -> dict[str, str]:
        """Fewer than half of the keepers are left with nothing but old backups, which the documents allow."""
        if has_only_backups:
            return dict.fromkeys(self.sites, LAST_BACKUP)
        left = {site: self.rng.choice([TRAIL, LAST_BACKUP] + [MIRROR] * 2 * (site in MIRRORED)) for site in self.sites}
        return left | dict.fromkeys(keepers[:(len(keepers) - 1) // 2], NOTHING)

    @contextmanager
    def every_node_restored(self, has_only_backups: bool) -> Iterator[None]:
        """After the backups, one site confirms one of each kind. Then every machine is rebooted, and every node loses its data."""
        nodes, t0 = self.sites + HUBS, now()
        saved = self.back_up_in_turn(nodes)
        self.linger(1)
        saved |= self.back_up_in_turn(self.rng.sample(nodes, len(nodes) // 2))
        keepers, _ = self.shuffled_keepers()
        taker, holder = self.rng.sample(self.members, 2)
        people = self.cast(taker, holder)
        self.confirm_one_of_each(taker, people)
        left, lost_at = self.choose_losses(keepers, has_only_backups), now()
        with self.rebooted(*nodes):
            expected = {site: saved[site] & self.scan(site) for site in self.members}
            together(*(lambda node=node, rng=random.Random(self.rng.random()): self.restore_by_command(node, left.get(node, NOTHING), rng) for node in nodes))  # noqa: B008
        self.note("ledger-lost", t0=lost_at, with_sites=list(self.sites))
        yield
        self.see_what_survived("all-restored", t0, people)
        if removed := [site for site in self.sites if site not in self.members]:
            self.recover(*removed)
        for site in self.members:
            found = self.scan(site) | self.scan(site)  # One scan can miss records that a compaction is moving.
            self.note("came-back", site=site, expected=len(expected[site]), lacks=sorted(expected[site] - found))
            if left[site] != NOTHING:
                until(lambda site=site: (reply := self.read_trail(site))["status"] == 200 and self.note(
                    "trail-came-back", t0=lost_at, site=site, since=t0, references=[line["reference"] for line in reply["got"] if line["reference"]]), 30)
