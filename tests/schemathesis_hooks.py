"""A schema can only call a table a string, so each string that schemathesis makes is written into a real table."""

import zlib

import schemathesis
from federation import ROOT


def writer_into(folder):
    seeds = [path.read_bytes() for path in sorted((ROOT / "tools/fuzz/seeds" / folder).iterdir())]

    def write(context, value):
        text = str(value).encode(errors="replace")
        if not isinstance(value, str):
            return text
        seed = seeds[zlib.crc32(text) % len(seeds)]
        offset = zlib.adler32(text) % len(seed)
        return seed[:offset] + text + seed[offset + len(text) :]

    return write


schemathesis.serializer("text/csv")(writer_into("csv"))
schemathesis.serializer("application/vnd.apache.parquet")(writer_into("parquet"))
