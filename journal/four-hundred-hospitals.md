# What limits a storm at 400 hospitals?

**The question for many machines.** How long does a storm of 50,000 take at 400 hospitals that are 40 ms apart, and what does it wait for?
One machine of 32 cores cannot say. [With 400 sites on it](a-network-on-one-machine.md), 18 to 44% of the packets were late, and the sites' own work takes longer than the whole storm should.
