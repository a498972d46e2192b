"""Judges a record that a run has kept, against every promise that has a judge."""
import argparse
import sys

# Importing these adds their judges and their lies to the lists.
import judge_half_alive  # noqa: F401
import judge_keepers  # noqa: F401
import judge_lasting  # noqa: F401
import judge_lists  # noqa: F401
import judge_persons  # noqa: F401
import judge_refusing  # noqa: F401
import judge_restoring  # noqa: F401
import judge_serving  # noqa: F401
import judge_stays  # noqa: F401
from judge import read, report
from plants import self_test

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record")
    parser.add_argument("--self-test", action="store_true", help="plant a violation of each promise in the record, and see that it is caught")
    given = parser.parse_args()
    sys.exit((self_test if given.self_test else report)(read(given.record)))
