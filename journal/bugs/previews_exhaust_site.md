# Four previews of 300 kB killed a site

A preview named a person with 64 identifiers 50,000 times. Its reply listed all of them for each, and took 1.1 GB. The site admitted 256 such requests at once.

**Cause.** A request took room in its lane for its bytes, and none for what is built of them.

**Fix.** Links may add 500,000 identifiers to one preview or reviewed request. A request takes 128 bytes of its lane's room for each JSON value, and a preview for each linked identifier too, so large ones take turns.
JSON of over 3 million values or 32 levels is refused before it is built. The room is kept until the reply has been read.

**Tests.** `bounds::a_request_that_links_make_enormous_is_refused_and_its_parts_are_not`, and `bounds::json_of_countless_or_deeply_nested_values_is_refused_before_it_is_built`.

**Cost.** A JSON body other than a prediction's is scanned once more. About six requests of 50,000 ids are in hand at once in one lane, and a further one waits up to 20 s and then gets 503.
