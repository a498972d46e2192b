"""Every relative link in the repository's Markdown leads to a file, and to a heading if it names one."""

import functools
import re
from collections import Counter
from pathlib import Path
from urllib.parse import unquote

ROOT = Path(__file__).resolve().parent.parent
CODE_BLOCK = re.compile(r"^ *(`{3,}).*?^ *\1 *$", re.MULTILINE | re.DOTALL)
CODE_SPAN = re.compile(r"`[^`\n]*`")
LINK = re.compile(r"\]\(([^)\s]+)\)")
HEADING = re.compile(r"^#+ +(.*)$", re.MULTILINE)
PAGE_FROM_THE_ROOT = re.compile(r"\b(?:journal|docs)/[\w./-]+\.md(?:#[\w-]+)?")


def files(*suffixes):
    """Walks the folders instead of asking git, so that a copy without `.git` can be checked too."""
    folders = ["crates", "deploy", "docs", "journal", "python/src", "scripts", "tests", "tools"]
    found = [*ROOT.iterdir(), *(path for folder in folders for path in (ROOT / folder).rglob("*"))]
    return sorted(path for path in found if path.suffix in suffixes)


def prose_of(page):
    return CODE_BLOCK.sub("", page.read_text())


@functools.cache
def anchors_of(page):
    """GitHub's anchors: a heading in lower case without its punctuation, numbered if it is repeated."""
    headings = (LINK.sub("", heading).strip().lower() for heading in HEADING.findall(prose_of(page)))
    counts = Counter(re.sub(r"[^\w -]", "", heading).replace(" ", "-") for heading in headings)
    return {f"{name}-{n}" if n else name for name, count in counts.items() for n in range(count)}


def leads_somewhere(link, page):
    path, _, anchor = unquote(link).partition("#")
    target = page.parent / path if path else page
    return target.exists() and (not anchor or target.suffix != ".md" or anchor in anchors_of(target))


def broken_links(page):
    links = LINK.findall(CODE_SPAN.sub("", prose_of(page)))
    return [link for link in links if not re.match(r"[a-z]+:", link) and not leads_somewhere(link, page)]


def test_a_missing_page_or_heading_is_found(tmp_path):
    (tmp_path / "other.md").write_text("# The `mlp` learner?\n# Twice\n# Twice\n```\n# a comment\n```\n")
    sound = ["other.md#the-mlp-learner", "other.md#twice-1", "#top", "https://example.org/none.md"]
    broken = ["none.md", "other.md#a-comment", "other.md#twice-2", "#twice"]
    page = tmp_path / "page.md"
    page.write_text("# Top\n`f[0](x)` " + " ".join(f"[text]({link})" for link in sound + broken))
    assert broken_links(page) == broken


def test_every_link_leads_somewhere():
    pages = files(".md")
    assert pages
    broken = [f"{page.relative_to(ROOT)}: {link}" for page in pages for link in broken_links(page)]
    assert not broken, "\n".join(broken)


def test_every_page_that_a_source_file_names_exists():
    named = [
        (source, page)
        for source in files(".rs", ".py", ".toml", ".yml", ".service")
        for page in PAGE_FROM_THE_ROOT.findall(source.read_text())
    ]
    assert named
    missing = [
        f"{source.relative_to(ROOT)}: {page}"
        for source, page in named
        if not leads_somewhere(page, ROOT / "README.md")
    ]
    assert not missing, "\n".join(missing)
