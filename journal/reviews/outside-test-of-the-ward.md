# Does the ward give wrong answers to an outside tester?

Yes, it did. A tester who wrote none of it read its code and its guide, and then fed the release build of 15efc43d with python-hl7, as an interface engine would.
Storage held. The faults lay in messages that come late or again, or that concern another visit of the same patient. With the test's model, a septic patient has a risk of 0.83 and a well one 0.037, and the threshold was 0.3.

## What was mended

Each row has a test that failed first. The last is in `tests/test_ward.py`, and the others are in `crates/ward/src/tests/disorder.rs`.

| what was sent | what the ward did | what it does now |
|---|---|---|
| Two patients swapped beds, and the A17 was entered 20 minutes later. Their monitors send no id. | The septic patient fell to 0.037 and her neighbour rose to 0.83, with no warning. | Such a result stays only if the patient was in that bed at its time. Both beds show a warning. |
| A monitor reported for a bed to which two patients were admitted. | It refused the result, and went on showing a low risk with no warning. | Both patients get a warning, which is a new kind of record in their files. |
| An A08 about a patient's earlier stay came during the next one, with no visit number or a reused one. | The septic patient left the page, and her later results were still acknowledged. | A discharge that is dated before a stay began does not end it. |
| An unidentified patient was merged with one who had just been discharged, without visit numbers. | She left the page too. | The same rule mends it, and the ended stay's quiet does not silence her. |
| A clinic sent an A11 or A03, or the emergency room an A03, and the message or the stay had no visit number. | She left the page. A clinic's A08 moved her admission, which dropped her results. | Such a message must name the stay's number or its place. |
| A merge came while the webhook's receiver was down, and the survivor had been snoozed. | The waiting alert was never sent. | The merged stay keeps it. |
| A new stay's A01 came before the last stay's A03. | The last stay's four hours of quiet held back the new one's alert. | Every new admission may alert at once. |
| An engine sent one message again and again after an `AE`, which holds up all behind it. | No alarm was raised, and the low risk stayed. | A repeat does not end a silence. |
| The ward restarted while admissions arrived and results did not. | The alarm ended, and low risks came back. | The silence counts from the last result on the disk. |

The two rules about discharges err towards keeping a patient on the page. If an A01 is entered late without PV1-44, and the discharge is dated before that entry, the stay remains until an A11 or 14 days of silence end it.

## What the test left open

The third of these is in [the known issues](../../README.md#known-issues). The first two were mended afterwards, and those mends have had no outside test.
The ward now remembers when each bed's monitor last sent, and warns a patient whose arrival is dated before that; the result itself stays out. It also remembers the time of each source's newest blank, and reads the file again for a value that is no newer.

- A monitor's result without an id is not given to a patient whose transfer to that bed is entered after it. To mend that, the ward must keep results by bed as well as by patient, and a patient would then be in more than one file.
- A status `X` that arrives before its value takes nothing back, and a risk of 0.83 then read 0.037. Monitors send blanks every few seconds, so remembering each one would cost much memory.
- A restart forgets when each named sender was last heard, since the files do not say who sent a message. This was read in the code, and not run.

A used JWT was admitted again after the site restarted. That [was decided](../decisions/an-ehr-signs-its-calls.md), but the guide said "once", and now says both.
An impossible value, such as 102.6 sent as Celsius, hides the same hour's good one. The risk fell from 0.83 to 0.24, with a warning. A pulse of 0 is taken as it is.

## What held

- Four senders sent 6,120 messages for 240 beds, half of which had an A47, while the ward was killed 37 times and the site once. Only unacknowledged messages were sent again.
  Every bed's 24 hourly risks equalled those of the same stay as a table, and each of the 80 high beds alerted under exactly one id. No bed showed a risk while the site was down.
- Sending 2,500 of those messages again, in random order, changed no risk and raised no alert. Both checks passed again after the mends, with 27 kills.
- Fahrenheit, Kelvin, a missing unit, a decimal comma, -999, a correction before a late original, a deletion before its value, a cancelled discharge, and a reused bed and visit number left the septic patient high.
- Six erased patients left the disk and the log. They were erased before admission, after an A47, after discharge, with results only, under a second id, and before a merge.
- The card was `critical` at 0.83, `info` at 0.037 and a `warning` without measurements. A JWT that was used, expired, too long-lived or for another address got 401.

The page itself, a full disk, a loss of power and a sender in another time zone were not tried.
