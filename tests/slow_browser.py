"""Makes every browser slow and uneven, so that a test which races with its page fails often and not once in a hundred runs.

    PYTHONPATH=tests target/venv/bin/pytest -p slow_browser tests/test_console*.py
"""

from typing import Any

import pytest
from playwright.sync_api import Browser, BrowserContext, Page

LATENCY_MS = 150
PROCESSOR_SLOWDOWN = 4
UNEVEN_CALLS = """
const pause = () => new Promise((resume) => setTimeout(resume, Math.random() < 0.3 ? 900 * Math.random() : 0));
const prompt = window.fetch;
window.fetch = async (...call) => {
  await pause();
  const response = await prompt(...call);
  await pause();
  return response;
};
"""


def slow_down(page: Page) -> Page:
    page.add_init_script(UNEVEN_CALLS)
    tools = page.context.new_cdp_session(page)
    tools.send("Emulation.setCPUThrottlingRate", {"rate": PROCESSOR_SLOWDOWN})
    tools.send("Network.enable")
    unlimited = {"offline": False, "downloadThroughput": -1, "uploadThroughput": -1}
    tools.send("Network.emulateNetworkConditions", {"latency": LATENCY_MS, **unlimited})
    return page


@pytest.fixture(autouse=True)
def slow_pages(monkeypatch: pytest.MonkeyPatch) -> None:
    for opener in Browser, BrowserContext:

        def new_page(self: object, open: Any = opener.new_page, **options: object) -> Page:
            return slow_down(open(self, **options))

        monkeypatch.setattr(opener, "new_page", new_page)
