# Does Tamsin keep its promises, seen from outside?

[The list](../docs/promises.md) has 60 promises, and [`scripts/promises`](../scripts/promises/README.md) judges them from a record of requests and replies.
This page has every run, failed ones included.
