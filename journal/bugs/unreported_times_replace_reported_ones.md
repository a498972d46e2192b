# Times that nobody was told can replace reported ones

This is fixed: [what a quorum has saved stands](../decisions/what-a-quorum-has-saved-stands.md).

**Found by.** A reading of [the order of eras](../decisions/which-times-stand.md), while we traced a seed of [resumed hubs](../decisions/a-hub-that-is-resumed.md).

**How it shows.** A request is carried out although no quorum saves it, and the ledger loses it. The client asks again and is answered. While that erasure is open, a hospital returns with the lost one's completion, whose times then stand. No patient returns to service.

**The cause.** The later era wins, but a resumed hub begins none. And if the ledger lost two cold starts that no surveyed keeper had seen, the lost era has the higher number.

| what was weighed | why not |
|---|---|
| Begin an era after every break in the leader's links. | Each change of leader would send the keepers every open erasure again. With two hospitals, one could begin an era that overrules a completion which the other has reported, which is worse. |
| Number eras by the clock. | It mends only the second case. Replaying existing entries would also give them eras above their own copies at the keepers. |

We built neither.
