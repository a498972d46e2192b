"""Exports PyTorch networks as a learner would, scores them with onnxruntime, and prints it all as JSON."""

import json

import onnxruntime
import torch
from torch import nn

from tamsin.pytorch import TorchLearner

WIDTH = 37


class Branches(nn.Module):
    def __init__(self):
        super().__init__()
        self.left, self.right = nn.Linear(WIDTH, WIDTH), nn.Linear(WIDTH, 3)
        self.output = nn.Linear(WIDTH + 5, 2)

    def forward(self, x):
        gate = torch.softmax(self.right(x), dim=1)
        skip = (x - self.left(x) ** 2).abs().sqrt() / torch.exp(-x)
        return self.output(torch.cat([skip, gate, x[:, [4, -1]]], dim=1))[:, 1].unsqueeze(1)


def layers(*between):
    return nn.Sequential(nn.Linear(WIDTH, 20), *between, nn.Linear(20, 1))


NETWORKS = {
    "linear": lambda: nn.Linear(WIDTH, 1),
    "dropout": lambda: layers(nn.ReLU(), nn.Dropout(0.5), nn.Flatten()),
    "no bias": lambda: layers(nn.Tanh(), nn.Linear(20, 20, bias=False)),
    "normalised": lambda: layers(nn.LayerNorm(20), nn.GELU(), nn.BatchNorm1d(20), nn.SiLU()),
    "activations": lambda: layers(nn.LeakyReLU(0.2), nn.ELU(0.7), nn.Hardtanh(-0.3, 0.4), nn.Softplus()),
    "branches": Branches,
}


def case(name, build):
    class Untrained(TorchLearner):
        train = stateful = None

    learner = Untrained(["input"] * WIDTH, seed=1)
    learner.network = build()
    # A second export must carry the weights as they are by then.
    learner.export()
    for weights in learner.network.state_dict().values():
        if weights.is_floating_point():
            weights.mul_(torch.rand_like(weights) + 0.5).add_(torch.rand_like(weights) / 50)
    model = learner.export()

    records = torch.randn(20, WIDTH)
    session = onnxruntime.InferenceSession(model)
    return {
        "name": name,
        "onnx": list(model),
        "records": records.tolist(),
        "onnxruntime": [session.run(None, {"inputs": record[None].numpy()})[0].item() for record in records],
        "pytorch": torch.sigmoid(learner.network.eval()(records))[:, 0].tolist(),
    }


print(json.dumps([case(name, build) for name, build in NETWORKS.items()]))
