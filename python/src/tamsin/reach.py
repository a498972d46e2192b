"""Whom a list of patients finds, across the network."""

from __future__ import annotations

from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import Any

# No share of this many patients is large.
_FEW_PATIENTS = 500


@dataclass(frozen=True)
class HospitalShare:
    """How many of a hospital's `patients` a list erases."""

    hospital: str
    erased: int
    patients: int


@dataclass(frozen=True)
class ListReach:
    """How many of a list's patients are held, and how much of each hospital they are."""

    held: int = 0
    """How many of its ids a hospital holds, whose erasure nobody had requested before."""
    known: int = 0
    """How many more are known to be a patient's, who is erased already or whose chart is in doubt."""
    shares: list[HospitalShare] = field(default_factory=list, hash=False)
    """Another hospital is named only if it loses ten patients or more."""
    other_percent_max: int = 0
    """The largest share of any hospital that is not named."""
    is_large: bool = False
    """Whether it erases over 500 patients of one hospital, and over a quarter of them."""
    trouble: str | None = None
    """If no id of the whole list is or was held, this says so and gives the likely cause."""

    @classmethod
    def of_parts(cls, replies: Iterable[Mapping[str, Any]]) -> ListReach:
        """Adds up the `reach` in the site's replies to the parts of one list."""
        parts = [reply["reach"] for reply in replies]
        shares: dict[str, HospitalShare] = {}
        for share in (HospitalShare(**each) for part in parts for each in part["shares"]):
            earlier = shares[share.hospital].erased if share.hospital in shares else 0
            erased = min(earlier + share.erased, share.patients)
            shares[share.hospital] = HospitalShare(share.hospital, erased, share.patients)
        is_large = any(each.erased > max(_FEW_PATIENTS, each.patients / 4) for each in shares.values())
        troubles = [part.get("trouble") for part in parts]
        return cls(
            held=sum(part["held"] for part in parts),
            known=sum(part["known"] for part in parts),
            shares=list(shares.values()),
            other_percent_max=sum(part["other_percent_max"] for part in parts),
            is_large=is_large or any(part["is_large"] for part in parts),
            trouble=troubles[0] if troubles and all(troubles) else None,
        )
