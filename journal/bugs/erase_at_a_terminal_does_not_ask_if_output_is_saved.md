# Saving a command's output counted as consent to erase

**How it showed.** An independent test of the clients and connectors found it. At a terminal, `tamsin erase --file list.csv > receipts.txt` erased without a preview or a question. So did `tamsin registry send`.

**Cause.** A person was taken to be there only if all three streams were terminals.

**Fix.** A person is there if standard input is a terminal. The preview and the question are written to the terminal, wherever the output goes (`tamsin/src/prompt.rs`).

**What else was weighed.** Refusing without `--yes` would teach officers to pass that flag. `/dev/tty` does not exist for a process without a controlling terminal.

**Cost.** A script that is started at a terminal and captures the output must pass `--yes`.

**Tests.** `test_a_person_who_saves_the_output_is_still_shown_the_preview_and_asked` in `tests/test_command_guards.py`.
