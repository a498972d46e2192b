# A frame that was sorted by its label was loaded in part

**Found by.** An independent test of the fixes of loads, standbys and changes of model.

**How it showed.** The Python client's check of a large, sound frame passed. Its last piece then got 422 as implausible, and the site held no septic hour.

**Cause.** The client has whole stays checked, but sends slices of rows, and [the site now judged each slice](implausible_http_load_moves_every_hospitals_risks.md).

**Fix.** Once the check has passed, the client vouches for the slices, as `tamsin load` does.

**Cost.** A program that cuts such a table up by itself still needs `accept_implausible` for a piece of septic hours alone.

**Test.** `test_a_sound_frame_that_is_sorted_by_its_label_is_loaded_whole`.
