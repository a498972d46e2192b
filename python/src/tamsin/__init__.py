"""Talk to a Tamsin site, or bring your own learner.

Nothing here imports a numerical library, so that a worker can configure them before they load.
"""

from tamsin.client import (
    Addendum,
    ApprovalRequired,
    Chart,
    Charted,
    Client,
    DraftsRefused,
    Erasure,
    Forecast,
    Linked,
    Loaded,
    Prediction,
    Predictions,
    RiskWarning,
    TamsinError,
    Unavailable,
    verify,
)
from tamsin.learner import Learner, Slice

__all__ = [
    "Addendum",
    "ApprovalRequired",
    "Chart",
    "Charted",
    "Client",
    "DraftsRefused",
    "Erasure",
    "Forecast",
    "Learner",
    "Linked",
    "Loaded",
    "Prediction",
    "Predictions",
    "RiskWarning",
    "Slice",
    "TamsinError",
    "Unavailable",
    "verify",
]
