"""Exports models as a learner would, has their own libraries score a stay, and prints it all as JSON."""

import json

import lightgbm
import numpy as np
import torch
import xgboost
from torch import nn

import tamsin.trees
from tamsin.pytorch import TorchLearner

WIDTH, WINDOW, HOURS = 37, 9, 30
STAY = np.random.default_rng(1).normal(size=(HOURS, WIDTH)).round(1).astype(np.float32)


class Recurrent(nn.Module):
    def __init__(self, kind, **options):
        super().__init__()
        self.layers = kind(WIDTH, 8, batch_first=True, **options)
        self.output = nn.Linear(8, 1)

    def forward(self, stays):
        return self.output(self.layers(stays)[0][..., -8:])


class Attention(nn.Module):
    def __init__(self, is_causal):
        super().__init__()
        self.is_causal = is_causal
        self.embedding, self.position = nn.Linear(WIDTH, 16), nn.Embedding(WINDOW, 16)
        layer = nn.TransformerEncoderLayer(16, 2, 32, activation="gelu", batch_first=True)
        self.encoder, self.output = nn.TransformerEncoder(layer, 2), nn.Linear(16, 1)

    def forward(self, stays):
        hours = stays.shape[1]
        mask = nn.Transformer.generate_square_subsequent_mask(hours) if self.is_causal else None
        return self.output(self.encoder(self.embedding(stays) + self.position(torch.arange(hours)), mask))


class Convolution(nn.Module):
    def __init__(self):
        super().__init__()
        self.layers = nn.Sequential(
            nn.ConstantPad1d((4, 0), 0), nn.Conv1d(WIDTH, 8, 3, dilation=2), nn.ReLU()
        )
        self.output = nn.Linear(8, 1)

    def forward(self, stays):
        return self.output(self.layers(stays.transpose(1, 2)).transpose(1, 2))


class Masked(nn.Module):
    """Its trace depends on the values of its buffers, and not only on their shapes."""

    def __init__(self):
        super().__init__()
        self.register_buffer("vitals", torch.arange(WIDTH) < 9)
        self.register_buffer("labs", ~self.vitals)
        self.register_buffer("temperature", torch.tensor(1.0))
        self.of_vitals, self.of_labs = nn.Linear(WIDTH, 1), nn.Linear(WIDTH, 1)

    def forward(self, hours):
        return (self.of_vitals(hours * self.vitals) + self.of_labs(hours * self.labs)) / self.temperature.item()


def network(name, module, hours=WINDOW, sees_the_future=False):
    class Untrained(TorchLearner):
        train = stateful = None
        window = hours

    learner = Untrained(["input"] * WIDTH, seed=1)
    learner.network = module.eval()
    # A second export must carry the weights as they are by then.
    learner.export()
    for weights in module.state_dict().values():
        if weights.is_floating_point():
            weights.mul_(torch.rand_like(weights) + 0.5)
    inputs = torch.from_numpy(STAY[None, :hours] if hours else STAY)
    return case(name, learner.export(), None if sees_the_future else torch.sigmoid(module(inputs)).flatten())


def trees():
    # Rounded, so that the stay's values fall on XGBoost's thresholds.
    inputs = np.random.default_rng(2).normal(size=(2000, WIDTH)).round(1).astype(np.float32)
    labels = inputs[:, 0] * inputs[:, 1] + inputs[:, 2] > 1
    for rows in (2000, 10):
        settings = {"objective": "binary", "num_threads": 1, "verbose": -1}
        booster = lightgbm.train(settings, lightgbm.Dataset(inputs[:rows], labels[:rows]), 20)
        yield case(f"LightGBM on {rows} rows", tamsin.trees.export(booster), booster.predict(STAY))
    booster = xgboost.train(
        {"objective": "binary:logistic", "nthread": 1}, xgboost.DMatrix(inputs, labels), 20
    )
    yield case("XGBoost", tamsin.trees.export(booster), booster.inplace_predict(STAY))


def case(name, onnx, risks):
    return {
        "name": name,
        "onnx": list(onnx),
        "stay": STAY.tolist(),
        "risks": risks if risks is None else risks.tolist(),
    }


torch.manual_seed(1)
cases = [
    network("feed-forward", nn.Sequential(nn.Linear(WIDTH, 8), nn.GELU(), nn.Linear(8, 1)), hours=None),
    network("masks and a temperature", Masked(), hours=None),
    network("GRU", Recurrent(nn.GRU)),
    network("LSTM", Recurrent(nn.LSTM, num_layers=2)),
    network("transformer", Attention(is_causal=True)),
    network("convolution", Convolution()),
    network("bidirectional", Recurrent(nn.GRU, bidirectional=True), sees_the_future=True),
    network("unmasked", Attention(is_causal=False), sees_the_future=True),
    *trees(),
]
print(json.dumps(cases))
