# A passing import error in a search was blamed on the records

**Found by.** An independent test of 2e730a58.

**How it showed.** A step of a scikit-learn search raised a `ValueError` in its `except ImportError` block, while a module was away. The member stayed out after the module was back.

**Cause.** The worker passed over every handled import that a search quotes, even if the handler had given up.

**Fix.** A quoted handler that itself raises counts as the failed import, as a live one does.

**Test.** The last check of `test_a_failed_import_is_a_fault_of_the_machine_if_its_handler_gives_up`. It was run only with the fix.
