# Where does the time of ten national storms in a row go?

**The question for many machines.** [One national storm](where-the-time-goes.md) takes about 5 s, but an outside test saw ten in a row take up to 17 s each, with a thirtieth of the identifiers.
How long do they take at the full size, which is 400 hospitals, 60M identifiers and 4M standing requests? What grows from one storm to the next, and what does the 202 wait for after the list is complete?
What happens to the loads beside them, and to a storm whose leader loses power?

One machine of 32 cores cannot say. [With 400 sites on it](../decisions/a-network-on-one-machine.md), 18 to 44% of the packets were late, so it would measure its own queue for cores. Three hubs of that size also need more disk than it has.
