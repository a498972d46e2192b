# Suspects about the copies that sites keep

| suspect | verdict |
|---|---|
| The mirror has no copy of the recovery log. | True, and left so. Every member now has [every request and link](../bugs/fenced_request_dies_with_one_site.md), so one site's loss takes none with it, unless the federation has a single hospital. |
| A sender is not told that its link became a draft while the request was left out. | It now needs a request that no other member could save. Chaos no longer excuses it, and its runs did not meet it. That narrower case was not examined. |
