"""A GRU that reads a stay hour by hour. Try it: tamsin learner check "python -m tamsin.worker gru.py" """

from collections.abc import Sequence

import torch
from torch import nn

from tamsin import Slice
from tamsin.pytorch import Stateful, TorchLearner, batches_of_stays

EPOCHS = 4
BATCH_STAYS = 16
WIDTH = 64


class Network(nn.Module):
    def __init__(self, inputs: int) -> None:
        super().__init__()
        self.dropout = nn.Dropout(0.2)
        self.gru = nn.GRU(inputs, WIDTH, batch_first=True)
        self.output = nn.Linear(WIDTH, 1)
        nn.init.constant_(self.output.bias, -3.9)  # About one hour in fifty is septic.

    def forward(self, stays: torch.Tensor) -> torch.Tensor:
        """From stays by hours by inputs, to the logit at each hour."""
        states, _ = self.gru(self.dropout(stays))
        logits: torch.Tensor = self.output(states)
        return logits[..., 0]


class Gru(TorchLearner):
    shared = False
    shards, slices = 2, 8
    window = 96
    gpus = 0.25  # At hospitals that have any.

    def __init__(self, inputs: Sequence[str], seed: int) -> None:
        super().__init__(inputs, seed)
        self.network = Network(len(inputs)).to(self.device)
        self.optimizer = torch.optim.AdamW(self.network.parameters(), lr=0.001, weight_decay=0.1)

    def stateful(self) -> list[Stateful]:
        return [self.network, self.optimizer]

    def train(self, data: Slice, seed: int) -> None:
        torch.manual_seed(seed)  # For the dropout.
        for inputs, labels, is_real in batches_of_stays(data, EPOCHS, BATCH_STAYS, seed, self.device):
            logits = self.network(inputs)
            loss = nn.functional.binary_cross_entropy_with_logits(logits[is_real], labels[is_real])
            self.optimizer.zero_grad()
            loss.backward()
            nn.utils.clip_grad_norm_(self.network.parameters(), 1)
            self.optimizer.step()
