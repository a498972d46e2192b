# How does the console avoid misleading an officer?

**The problem.** Using the console in a browser as a privacy officer would showed thirteen ways in which it misled. The worst left a green "Erased" under the id of a patient who was not erased.
The browser tests had all passed, because none of them froze a node, pressed Back or clicked twice. Most faults came from five causes, and each now has one rule.

**An answer outlived its question.** The old result stayed until the new one arrived, and from a frozen site it never did. A time limit would only have shortened that.
Now the first keystroke removes the result, and an answer is drawn only for the question that is still on the screen. Every page that refreshes, and any dialog over it, says after four seconds that the site has not answered.

**The list lived in one drawing of one page.** Back, another page or an expired token lost it.

| where to keep the list | why, or why not |
|---|---|
| `sessionStorage`, or the history's state | It survives a reload, but browsers write both to disk, and patient ids must not go there. |
| At the site | The site keeps no patient ids. |
| **The tab's memory** | Signing in again no longer reloads. The identity provider gets a tab of its own when a list is at stake. |

Whoever signs in on that tab with the role `erase` sees the list, since a new token may have a new name. The review is dropped, so the new person's look-up is recorded. Signing out wipes everything.

**The trail recorded the routes that were called, and not what people did.** Opening a request fetched its certificate to learn the holders, so that now has a route and an action of its own.
A search cannot know beforehand whether its text is a patient's id. It now records afterwards: a text that matched a case or a request, and that no patient has, is no look-up of a patient.
The first plan ignored whether a patient has it, which would have let somebody hide look-ups by naming a case after a patient. A text that matches nothing still counts as a look-up.

**A press was not one action.** A handler now ignores presses while it runs. That alone is not enough, because a site can answer between the two clicks of a double click, and the second then lands on the next step's button.
So the second click is dropped on every button and link but those that turn pages.

**The page put partial facts together.** It matched drafts by reference only, and only when nothing else was found. The site's search now returns the drafts of a patient or a case, and a case's unfinished requests first.
Likewise the site checks a reference at Review, so that the browser needs no copy of those rules.

## Further audiences in an ID token

The library refuses any audience but the client, and some providers always add one. A setting that lists the others would fail by default, and accepting any would take a token that was issued to another client.
So further audiences are accepted exactly if `azp` names this client.
