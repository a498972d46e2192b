"""A small transformer, as PyTorch's own tutorials write it."""

import torch
from torch import nn

from tamsin.pytorch import TorchLearner, batches_of_stays

WINDOW = 32


class Network(nn.Module):
    def __init__(self, inputs):
        super().__init__()
        self.embedding, self.position = nn.Linear(inputs, 16), nn.Embedding(WINDOW, 16)
        self.encoder = nn.TransformerEncoder(nn.TransformerEncoderLayer(16, 2, 32, batch_first=True), 2)
        self.output = nn.Linear(16, 1)

    def forward(self, stays):
        hours = stays.shape[1]
        mask = nn.Transformer.generate_square_subsequent_mask(hours, device=stays.device)
        embedded = self.embedding(stays) + self.position(torch.arange(hours, device=stays.device))
        return self.output(self.encoder(embedded, mask=mask, is_causal=True))[..., 0]


class Transformer(TorchLearner):
    window = WINDOW
    gpus = 1

    def __init__(self, inputs, seed):
        super().__init__(inputs, seed)
        self.network = Network(len(inputs)).to(self.device)
        self.optimizer = torch.optim.Adam(self.network.parameters())

    def stateful(self):
        return [self.network, self.optimizer]

    def train(self, data, seed):
        torch.manual_seed(seed)
        for batch in batches_of_stays(data, 1, 8, seed, self.device):
            inputs, labels, is_real = (column[:, :WINDOW] for column in batch)
            logits = self.network(inputs)
            loss = nn.functional.binary_cross_entropy_with_logits(logits[is_real], labels[is_real])
            self.optimizer.zero_grad()
            loss.backward()
            self.optimizer.step()
