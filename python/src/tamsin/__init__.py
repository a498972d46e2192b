"""Talk to a Tamsin site, or bring your own learner.

Nothing here imports a numerical library, so that a worker can configure them before they load.
"""

from tamsin.client import (
    Addendum,
    Chart,
    Charted,
    Client,
    Erasure,
    Forecast,
    Linked,
    Loaded,
    Prediction,
    Predictions,
    RetentionPreview,
    RiskWarning,
    StayPreview,
    verify,
)
from tamsin.errors import ApprovalRequired, DraftsRefused, ListUnmatched, TamsinError, Unavailable
from tamsin.learner import Learner, Slice
from tamsin.lists import ErasureList
from tamsin.reach import HospitalShare, ListReach
from tamsin.registry import Departure, ListDifference, Registry

__version__ = "0.2.0"

__all__ = [
    "Addendum",
    "ApprovalRequired",
    "Chart",
    "Charted",
    "Client",
    "Departure",
    "DraftsRefused",
    "Erasure",
    "ErasureList",
    "Forecast",
    "HospitalShare",
    "Learner",
    "Linked",
    "ListDifference",
    "ListReach",
    "ListUnmatched",
    "Loaded",
    "Prediction",
    "Predictions",
    "Registry",
    "RetentionPreview",
    "RiskWarning",
    "Slice",
    "StayPreview",
    "TamsinError",
    "Unavailable",
    "verify",
]
