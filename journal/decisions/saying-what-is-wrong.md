# How does an operator learn what is wrong?

We ran the system as a platform team would, and broke things. Most faults were survived in silence, or blamed on the wrong part.

| fault | before | now |
|---|---|---|
| The hubs are lost | Nothing was logged. `tamsin status` gave up after 5 s and asked whether the site was running, while the site's true answer takes 8. | The site logs the cause after 3 s, and again every ten minutes. It logs when its model stops answering. The command waits 15 s, and prints each hub's cause. |
| etcd is full | "No quorum", since each attempt's error was dropped. | Each member's last refusal, in etcd's words. |
| A hub is renamed | It waited for ever. | It exits if its certificate lacks its name. The others log a name that does not resolve, or leads to the wrong certificate. |
| The leader's clock is days off | Nothing. | Each site compares it with its own every ten minutes, and so does `tamsin status`. |
| A site is paused for 35 s within a request | 408, which clients do not retry. | The 30 s of patience are slept in 30 steps, so a pause uses up one. |
| SIGTERM during a slow start | It was not seen until the disk had been opened. | A thread of its own ends the process 2.8 s after the signal. |

An unreachable hub and a wrong clock are warnings, and do not change the command's exit code. The clock that is wrong may be the caller's, and a hub that is down is counted already.
A site that reaches only two of three sound hubs thus exits with 0, and no alert covers it.

For SIGTERM we could have made each step of the start cancellable, but the next blocking call would have brought the bug back. A node may be killed at any moment, so a limit on the whole process is safe.

## A bundle with nothing private in it

The texts are what helps most, and they are the danger: a learner's exception or a parser's complaint may quote anything.

| option | verdict |
|---|---|
| Hide what looks like an id or a secret | An id can look like anything. |
| Only numbers and truth values | Safe, but it says that there is trouble and not which. |
| **Keep a word only if it is one of three in a row that the program's own file has too** | Chosen. No patient, name, path or key can be in that file, and a new message needs no entry in any list. |

The system's texts for its errors count as the program's, and words with digits never stay. The price is that a message of two words, a host's name and etcd's own words are all lost.
Keys of settings stay, except the hospital's groups. The metrics of drift are left out.

The tests are in `tests/test_saying_what_is_wrong.py` and `tests/test_pauses_and_stops.py`.
