import torch, io, warnings, numpy as np, onnx, time, os
from torch import nn

warnings.simplefilter("ignore")
torch.set_num_threads(1)
F, W = 239, 64


class Rec(nn.Module):
    def __init__(s, k, h=32, l=1):
        super().__init__()
        s.r = k(F, h, l, batch_first=True)
        s.o = nn.Linear(h, 1)

    def forward(s, x):
        return s.o(s.r(x)[0])


class Tr(nn.Module):
    def __init__(s):
        super().__init__()
        s.e = nn.Linear(F, 64)
        s.p = nn.Embedding(512, 64)
        s.t = nn.TransformerEncoder(
            nn.TransformerEncoderLayer(64, 4, 128, batch_first=True), 2
        )
        s.o = nn.Linear(64, 1)

    def forward(s, x):
        n = x.shape[1]
        return s.o(
            s.t(
                s.e(x) + s.p(torch.arange(n)),
                mask=nn.Transformer.generate_square_subsequent_mask(n),
                is_causal=True,
            )
        )


class Cv(nn.Module):
    def __init__(s):
        super().__init__()
        s.c = nn.Conv1d(F, 32, 5)
        s.o = nn.Linear(32, 1)

    def forward(s, x):
        return s.o(
            torch.relu(s.c(nn.functional.pad(x.transpose(1, 2), (4, 0)))).transpose(
                1, 2
            )
        )


os.makedirs("m", exist_ok=True)
for n, m, sh in [
    ("mlp", nn.Sequential(nn.Linear(F, 16), nn.ReLU(), nn.Linear(16, 1)), (1, F)),
    ("gru", Rec(nn.GRU, 64), (1, W, F)),
    ("lstm", Rec(nn.LSTM, 64, 2), (1, W, F)),
    ("transformer", Tr(), (1, W, F)),
    ("conv", Cv(), (1, W, F)),
]:
    for k in range(2):
        t = time.time()
        torch.onnx.export(
            nn.Sequential(m, nn.Sigmoid()).eval(),
            (torch.zeros(sh),),
            f"m/{n}.onnx",
            opset_version=17,
            dynamo=False,
            input_names=["inputs"],
        )
    print(n, time.time() - t)
import lightgbm as lgb, xgboost as xgb, onnxmltools
from onnxmltools.convert.common.data_types import FloatTensorType

r = np.random.default_rng(0)
x = r.normal(size=(5000, F)).astype("f")
y = (x[:, 0] * x[:, 1] + r.normal(size=5000) > 1.5) * 1.0
b = lgb.train(
    dict(objective="binary", num_leaves=8, verbose=-1, num_threads=1),
    lgb.Dataset(x, y),
    400,
)
t = time.time()
m = onnxmltools.convert_lightgbm(
    b, initial_types=[("inputs", FloatTensorType([1, F]))], zipmap=False
)
print(time.time() - t, [n.op_type for n in m.graph.node], m.graph.name, m.graph.output)
onnx.save(m, "m/lgb.onnx")
b = xgb.train(
    dict(objective="binary:logistic", max_depth=3, nthread=1), xgb.DMatrix(x, y), 400
)
t = time.time()
m = onnxmltools.convert_xgboost(b, initial_types=[("inputs", FloatTensorType([1, F]))])
print(
    time.time() - t,
    [n.op_type for n in m.graph.node],
    m.graph.name,
    m.graph.output,
    [(a.name, a.floats) for a in m.graph.node[0].attribute if a.name == "base_values"],
)
onnx.save(m, "m/xgb.onnx")
import onnxruntime as ort

o = ort.SessionOptions()
o.intra_op_num_threads = 1
for n in "mlp gru lstm transformer conv lgb xgb".split():
    t = time.time()
    s = ort.InferenceSession(f"m/{n}.onnx", o)
    l = time.time() - t
    sh = s.get_inputs()[0].shape
    x = (np.arange(np.prod(sh)) % 17 / 8 - 1).astype("f").reshape(sh)
    ts = []
    for i in range(1000):
        t = time.perf_counter()
        out = s.run(None, {"inputs": x})
        ts.append(time.perf_counter() - t)
    print(
        n,
        "load ms %.1f p50 %.0f p99 %.0f us"
        % (l * 1e3, *np.percentile(ts, [50, 99]) * 1e6),
        out[-1].ravel()[-1],
    )
