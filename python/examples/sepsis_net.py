"""A complete PyTorch learner. Try it: tamsin learner check "python -m tamsin.worker sepsis_net.py" """

from collections.abc import Sequence

import torch
from torch import nn

from tamsin import Slice
from tamsin.pytorch import Stateful, TorchLearner

EPOCHS = 4
BATCH_ROWS = 32


class SepsisNet(TorchLearner):
    # It is small enough for every prediction to run the networks of all hospitals.
    shared = True
    shards, slices = 4, 16

    def __init__(self, inputs: Sequence[str], seed: int) -> None:
        super().__init__(inputs, seed)
        output = nn.Linear(16, 1)
        nn.init.constant_(output.bias, -3.9)  # About one hour in fifty is septic.
        self.network = nn.Sequential(nn.Linear(len(inputs), 16), nn.ReLU(), nn.Dropout(0.1), output)
        self.optimizer = torch.optim.Adam(self.network.parameters(), lr=0.001)

    def stateful(self) -> list[Stateful]:
        return [self.network, self.optimizer]

    def train(self, data: Slice, seed: int) -> None:
        torch.manual_seed(seed)  # For the dropout.
        inputs, labels = torch.from_numpy(data.inputs), torch.from_numpy(data.labels)
        for batch in torch.from_numpy(data.draw_rows(EPOCHS, seed)).split(BATCH_ROWS):
            logits = self.network(inputs[batch])[:, 0]
            loss = nn.functional.binary_cross_entropy_with_logits(logits, labels[batch])
            self.optimizer.zero_grad()
            loss.backward()
            self.optimizer.step()
