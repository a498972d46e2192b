# What do lists and trees gain?

The figures so far are in [a list in one call](a-list-in-one-call.md) and [one read for each erasure](one-read-for-each-erasure.md).
