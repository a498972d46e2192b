# A write-off with a federation's folder hit the first hospital

**How it showed.** Independent tests of the clients and of the operator's tools both found it. `tamsin missing net --write-off-all`, meant for site-2, ended site-1's alarm for good.

**Cause.** `Target::site` took the first site of a federation's folder, and each command had to opt out of that.

**Fix.** `Target::site` refuses a folder of several sites. That covers `missing`, the write-off of workers, `trail` and `drafts`. Commands whose subject is the whole federation ask for `first_site`: proposals, identifier systems and `export`.

**What else was weighed.** Refusing the folder everywhere would break the documented `tamsin model propose net` and `tamsin export net`.

**Cost.** Scripts that gave those four commands a federation's folder must name a site's.

**Tests.** `test_one_hospitals_business_is_refused_with_the_federations_folder` in `tests/test_command_guards.py`.
