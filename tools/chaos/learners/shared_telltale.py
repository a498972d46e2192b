"""The telltale, with members that go to every hospital."""

import telltale


class SharedTelltale(telltale.Telltale):
    shared = True
