# The judge of chaos took a refused load for a confirmed one

**Who found it.** The project's checks, on 1537dbdd.

**How it showed.** `changes_of_model_and_membership_break_no_promise` and `standby_models_break_no_promise` each broke `records-kept` once. A repeated stay was stored anew at a hospital that was being removed.

**The cause.** Both records show that every earlier try of that stay had got 503. The simulated EHR stops trying once a removal has begun, and the judge then counted the stay as confirmed. It showed because loads were slow: in the first run, their median was about eight seconds for 90 s. Both runs were slow at the same time, which suggests the machine, but we have not traced that.

**The fix.** A repeat must find its rows, unless the last try to deliver that stay was never confirmed.

**The test.** Those two tests. The judge has no test of its own for this case.

**What is left.** Both failed records pass the new judge, and all checks passed on f127dc1d. A second reader agrees that the old judge was wrong, but finds the new one looser than it need be. That is not mended:

- One abandoned increment excuses the whole stay, and not only its unconfirmed rows.
- A confirmed repeat does not end the excuse.
- The excuse does not check that the hospital was being removed.
