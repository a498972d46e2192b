# When does a shared number make two charts one person?

## The problem

A FHIR load made a link of each Patient's identifiers, and an erasure followed every link. Four runs with real processes showed what that does at 6881317d:

- A man born in 1990 had, by a typing error, the national number of a woman born in 1950. Erasing her erased him.
- Twins with one insurance number passed for duplicate charts, and were erased together.
- Two Patients of one export shared a number, so the load linked neither. The number's owner was then told `erased` while that hospital held her.
- An ordinary Patient of a large vendor, with a padded copy of one number and eight systems, refused the whole export.

Three rounds of fixes had gone into the loading command: comparing Patients within an export, asking the ledger before linking, and a flag for numbers that had vanished. Each left a known issue.
The command sees one export of one hospital, and its question and its write are two steps. What it doubted never reached the ledger.

## The options

These were argued, and only the last was built.

| who judges, and when | why not |
|---|---|
| The command, before it links | It cannot see other hospitals' charts, and must not be told of them. Two loads race. |
| The leader, when a chart is sent, by making or refusing an ordinary link | The first chart would own the number, even if it is the mistyped one. A correction would have to take back links between other hospitals' charts. |
| The leader, marking a whole number as contested | One typing error would turn every true match of that person into a draft. |
| The leader, whenever it follows links | The verdict rests on no chart contradicting. After a lost ledger, or once a rival's draft is cancelled, the same request would reach further than it did. |
| **The leader, once, when it takes the request** | Chosen. |

## How it is stored

A separate table of charts would have needed its own copies, recovery, drafts, approvals and withdrawals. Instead a chart and a number are a pair of the link graph, with a word that is always late.
Code that knows nothing of charts therefore makes a draft of it and erases nobody. The tags are a remark on the pair, and the verdict is another remark that names the request. Remarks already travel with links.
A chart with n numbers has n words and n + 1 remarks, where its list had n(n + 1)/2 words.

Each tag covers the number as well as the trait. One tag of the date alone would have let hubs sort all patients by birthday. The price is that two charts can be compared only through a number that they share.
So a chart without a date of birth, which matches anybody, must not lead on from one dated chart to another.

## What it gains and costs

All four runs above now give the right result, and a true match at three hospitals is still erased with no draft. A thousand seeds of the simulator, with typing errors, twins and shared policies, erase no stranger.

These times are of one run each, with a development build, three hospitals and one hub on a busy machine. Each Patient had two numbers and no records. The earlier release was not timed beside it.

| | seconds |
|---|---|
| `tamsin load` of 10 Patients | 0.2 to 0.3 |
| of 20,000 Patients | 3.4 to 3.7 |
| of the same 20,000 again | 1.8 |
| erasing one chart and its match, until complete | 0.04 |
| erasing 2,000 | 0.84 |

## Wrong guesses

- **One tag of number, date and sex** cannot let a year agree with a full date. There are five.
- **Counting such pairs towards a person's 64 identifiers** would have refused honest exports for what other hospitals' charts carry. Walks skip them until a request has crossed them.
- **One limit of carriers for the whole federation** would have told a feed how many other hospitals have a number, once it had filled the rest itself. The limit is for each hospital.
- **Leaving merges as links** would have kept an undone merge in force for good, with the flag gone. A merge is asserted like a number, and can vanish like one.
- **Cancelling a draft is not always the last word.** If the mistyped chart is erased first, it takes the number along. The real owner's draft is rightly cancelled, and when she later asks by her number, it is
  erased already. So the first request that names such a number opens those drafts again.
- **A merge that names its other chart by a number** was first followed without a look at the traits. A reader of the code saw that this number can be mistyped too.
- **An erased chart that had lost a number** first counted as a rival for it, so the number no longer erased its owner. An old test of an undone merge showed that. It now counts only if it contradicts.
- **The simulator's model first demanded every true match,** and seed 200000343, one of the first 1,000, failed. A recovery had left a hospital out, which might have held a stranger's records under the contested number,
  so the leader rightly left a draft. The model now allows a draft in that case alone.
- **The check of what one feed may join** walked only links, so it took every feed's chart for a bridge, and true matches became drafts. A test failed on that, and its safer result was at first taken for the right one.

## A form that is declared during a load

The command checked its ids, and a form could be declared before the first record fixed the system. It now fixes the forms after its check and before it sends anything, and checks again if one came in between.
Fixing them before the check was simpler, but then a refused file would have closed the system to forms for good.
