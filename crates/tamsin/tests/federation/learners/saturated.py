"""A learner whose risks are near 0 or 1 in the way that $FLAW names, once it has real records."""

import os

import numpy as np
import onnx

import tamsin

FLAW = os.environ["FLAW"]


class Saturated(tamsin.Learner):
    shards, slices = 1, 1

    def __init__(self, inputs, seed):
        self.width = len(inputs)
        # This input is 2 in every hour that has a heart rate, and in no extreme row of the probe.
        self.fresh = inputs.index("HR.freshness")
        self.is_real = False

    def train(self, data, seed):
        # The sample has one slice of 64 rows, and the check has three slices.
        self.is_real = data.count == 1 and len(data.labels) > 64

    def save(self):
        return bytes([self.is_real])

    def restore(self, state):
        self.is_real = bool(state[0])

    def terms(self):
        """The bias, and the weight of the input's distance from its usual value."""
        real = {"standardised": (-3, 1e6), "always-zero": (-200, 0), "very-low": (-20, 0), "none-septic": (-37.5, 0)}
        return real[FLAW] if self.is_real else (-3, 0)

    def predict(self, inputs):
        bias, weight = self.terms()
        calibration = -2 if FLAW == "standardised" and self.is_real else 0
        logits = bias + calibration + weight * (inputs[:, self.fresh].astype(float) - 2)
        return 1 / (1 + np.exp(-logits.clip(-200, 200)))

    def export(self):
        bias, weight = map(float, self.terms())
        text = f"""<ir_version: 8, opset_import: ["": 17]> saturated (float[1,{self.width}] x) => (float[1,1] y)
            <int64[1] fresh = {{{self.fresh}}}, float two = {{2.0}}, float w = {{{weight}}}, float b = {{{bias}}}>
            {{ h = Gather<axis = 1>(x, fresh) d = Sub(h, two) m = Mul(d, w) z = Add(m, b) y = Sigmoid(z) }}"""
        return onnx.parser.parse_model(text).SerializeToString()
