# A list of 560 kB killed a site

A list had a heading of 60,000 characters and 50,000 faulty lines. The reply quoted the heading in each fault, and took over 6 GB.

**Cause.** The request had a bound, and its reply had none.

**Fix.** A heading of over 256 bytes is not understood, and is called by its column's number, under which it can be ignored. A reply lists 10,000 faults at most, and then says that there are more.

**Test.** `bounds::the_faults_of_a_list_take_little_room_whatever_its_headings`.

**Cost.** A list with more than 10,000 faults shows only the first.
