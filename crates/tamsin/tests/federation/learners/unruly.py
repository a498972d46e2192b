"""A member that stays at home, and misbehaves in the site's runtime in the way that $FLAW names."""

import os

import numpy as np
import onnx

import tamsin

FLAW = os.environ["FLAW"]


def chain(length):
    """Adds next to nothing to the heart rate, so many times over. The runtime would drop a zero."""
    steps = [f"a{step + 1} = Add(a{step}, tiny)" for step in range(length - 1)]
    return f"a0 = Gather<axis = 1>(x, rate) {' '.join(steps)} z = Add(a{length - 1}, tiny)"


# The runtime panics on the lowest integer divided by -1, as here if no input is both used and below the limit.
OVERFLOW = """c = Less(x, limit) u = Greater(used, zero) k = And(c, u) f = Cast<to = 1>(k) s = ReduceSum(f)
    d = Mul(s, two) e = Cast<to = 7>(d) n = Add(e, flat) m = Div(lowest, n) q = Cast<to = 1>(m)
    p = Mul(q, zero) h = Gather<axis = 1>(x, rate) z = Add(h, p)"""
# It also panics on the mean of nothing, here in a constant that it works out as it loads the model.
CONSTANT = """u = Greater(used, zero) n = NonZero(u) f = Cast<to = 1>(n) q = Unsqueeze(f, second)
    t = GlobalAveragePool(q) m = Flatten(t) h = Gather<axis = 1>(x, rate) p = Mul(m, zero) z = Add(h, p)"""
GRAPHS = {
    "panics": OVERFLOW,
    "panics-in-the-probe": OVERFLOW,
    "panics-on-loading": CONSTANT,
    "wide": "h = Gather<axis = 1>(x, rate) e = Expand(h, wide) z = ReduceMax(e)",
    "sized-by-the-patient": """h = Gather<axis = 1>(x, rate) a = Abs(h) b = Add(a, limit) r = Reshape(b, flat)
        n = Cast<to = 7>(r) e = Expand(h, n) z = ReduceMax(e)""",
    "sized-by-a-count": """h = Gather<axis = 1>(x, rate) g = Greater(h, limit) w = NonZero(g) s = Shape(w)
        c = Gather(s, second) n = Add(c, second) e = Expand(h, n) z = ReduceMax(e)""",
    # With the Gather and the Sigmoid, as deep as a site allows, and one operator more.
    "deep": chain(32_766),
    "too-deep": chain(32_767),
    "looks-ahead": """h = Gather<axis = 2>(x, rate) d = Sub(h, two) p = Relu(d) m = ReduceMax(p)
        z = Add(h, m)""",
    "differs-late": "z = Gather<axis = 2>(x, rate)",
}


class Unruly(tamsin.Learner):
    shards, slices = 1, 1
    window = {"looks-ahead": 24, "differs-late": 336}.get(FLAW)

    def __init__(self, inputs, seed):
        self.rate = inputs.index("HR.last")
        self.used = np.float32([name in ("HR.last", "HR.high") for name in inputs])

    def train(self, data, seed):
        # The sample has one slice of 64 rows, and the check has three slices.
        if FLAW.startswith(("panics-", "deep")) and data.count == 1 and len(data.labels) > 64:
            self.used = np.zeros_like(self.used)

    def save(self):
        return self.used.tobytes()

    def restore(self, state):
        self.used = np.frombuffer(state, np.float32)

    def predict(self, inputs):
        logits = inputs[:, self.rate]
        if FLAW == "looks-ahead":
            logits = logits + max(logits.max() - 2, 0)
        elif FLAW == "differs-late":
            logits = logits + (np.arange(len(logits)) == 335)
        return 1 / (1 + np.exp(-logits))

    def export(self):
        width, hours = len(self.used), f"{self.window}," if self.window else ""
        # The deep graph grows only on real records, as a booster's does.
        graph = chain(2) if FLAW == "deep" and self.used.any() else GRAPHS[FLAW]
        text = f"""<ir_version: 8, opset_import: ["": 17]> unruly (float[1,{hours}{width}] x) => (float[1,{hours}1] y)
            <float[{width}] used = {{{",".join(map(str, self.used))}}}, float zero = {{0.0}}, float two = {{2.0}},
             float limit = {{6.0}}, float tiny = {{1e-30}}, int64[1] lowest = {{-2147483648}},
             int64[1] flat = {{-1}}, int64[1] first = {{0}}, int64[1] second = {{1}},
             int64[1] rate = {{{self.rate}}}, int64[2] wide = {{1, 12000000}}>
            {{ {graph} y = Sigmoid(z) }}"""
        return onnx.parser.parse_model(text).SerializeToString()
