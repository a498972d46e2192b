# The judge of chaos took a refused load for a confirmed one

**Who found it.** The project's checks, on 1537dbdd.

**How it showed.** `changes_of_model_and_membership_break_no_promise` and `standby_models_break_no_promise` each broke `records-kept` once. A repeated stay was stored anew at a hospital that was being removed.

**The cause.** Both records show that every earlier try of that stay had got 503. The simulated EHR stops trying once a removal has begun, and the judge then counted the stay as confirmed. It showed because loads were slow: in the first run, their median was about eight seconds for 90 s. Both runs were slow at the same time, which suggests the machine, but we have not traced that.

**The first fix was too loose.** It let the judge excuse a stay whose last delivery was never confirmed. A second reader saw that one abandoned increment then excused the whole stay, for good, and at any hospital.

**The fix.** The judge is again what it was, with no excuse. The mistake was the simulated EHR's, which called a load a repeat although the site had never confirmed it.
Its charts now hold only confirmed hours. An abandoned stay gets no chart, an abandoned increment is not added, and an abandoned correction takes the hours that it changed out of the chart.

**The test.** Those two tests. A second reader found them as strict as before, except that the last probes left out an abandoned stay's patient. They now include those.
