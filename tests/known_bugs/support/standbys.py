"""What the bugs of a standby model share."""

from common import STAY, cli
from harness import Cluster, need, scratch


def install_standby(c: Cluster, site: str) -> None:
    public = scratch() / "public"
    cli("synth", public, "--sites", 1, "--records", 20_000)
    code, said = cli("standby", "install", c.dir / site, *public.glob("site-1.*"))
    need(code == 0, f"set-up: {said}")
    c.until("the standby answers", lambda: predicts(c, site))


def predicts(c: Cluster, site: str) -> bool:
    return c.call(site, "/v1/predict", STAY).status == 200
