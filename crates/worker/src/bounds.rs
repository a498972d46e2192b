//! Refuses the graphs that could abort a site, before RTen sees them.
//!
//! Neither a stack overflow nor a failed allocation can be contained like a panic. So a graph's
//! depth is limited, and no shape in it may depend on a patient's values. Every run then makes
//! values of the same sizes as the one run that was counted against the budget.

use std::collections::HashMap;

use rten_onnx::onnx::ModelProto;

/// The most operators on one path through a graph. RTen's planner recurses once for each.
pub const DEPTH_MAX: usize = 32_768;

/// The operators whose results' shapes follow from their operands' shapes alone.
const SHAPED_BY_SHAPES: &str = "Abs Acos Acosh Add And ArgMax ArgMin Asin Asinh Atan Atanh \
    Attention AveragePool BatchNormalization BitCast Cast CastLike Ceil Clip Concat Conv \
    ConvInteger ConvTranspose Cos Cosh CumSum DepthToSpace DequantizeLinear Div Dropout \
    DynamicQuantizeLinear Einsum Elu Equal Erf Exp EyeLike Flatten Floor GRU Gather GatherElements \
    GatherND Gelu Gemm GlobalAveragePool GlobalMaxPool Greater GreaterOrEqual GridSample \
    HardSigmoid HardSwish Identity InstanceNormalization IsInf IsNaN LSTM LayerNormalization \
    LeakyRelu Less LessOrEqual Log LogSoftmax LpNormalization MatMul MatMulInteger Max MaxPool \
    Mean Min Mod Mul Neg Not Or PRelu Pow QuantizeLinear RMSNormalization Reciprocal Relu \
    ReverseSequence RotaryEmbedding Round Scatter ScatterElements ScatterND SequenceConstruct \
    Shape Sigmoid Sign Sin Sinh Size Softmax Softplus Softsign Sqrt Sub Sum Swish Tan Tanh \
    Transpose Trilu Where Xor";

/// The operators whose first operand is data, and whose others say what shape to make of it.
const SHAPED_BY_LATER_OPERANDS: &str = "ConcatFromSequence Expand ReduceL1 ReduceL2 ReduceLogSum \
    ReduceLogSumExp ReduceMax ReduceMean ReduceMin ReduceProd ReduceSum ReduceSumSquare Reshape \
    Resize SequenceAt Slice Split SplitToSequence Squeeze Tile TopK Unsqueeze Upsample";

/// The operators whose results' shapes may depend on the values of any operand.
const SHAPED_BY_VALUES: &str = "Compress ConstantOfShape NonMaxSuppression NonZero Range Unique";

/// Whether the values of the operand at `place` leave every result's shape as it is. Nothing if the
/// operator is not known here.
fn keeps_shapes(operator: &str, place: usize) -> Option<bool> {
    let is_among = |names: &str| names.split(' ').any(|name| name == operator);
    match operator {
        "OneHot" => Some(place != 1),
        "Pad" => Some(place == 0 || place == 2),
        _ if is_among(SHAPED_BY_SHAPES) => Some(true),
        _ if is_among(SHAPED_BY_LATER_OPERANDS) => Some(place == 0),
        _ => is_among(SHAPED_BY_VALUES).then_some(false),
    }
}

#[derive(Clone, Copy, Default)]
struct Value {
    depth: usize,
    /// Whether it depends on a patient's values.
    varies: bool,
}

/// Reads the model with RTen's own parser, and says why it may not be run, if it may not.
pub fn require(onnx: &[u8]) -> Result<(), String> {
    let model = ModelProto::parse_buf(onnx).map_err(|error| error.to_string())?;
    let graph = model.graph.ok_or("it has no graph")?;
    let mut values: HashMap<&str, Value> = HashMap::new();
    for name in graph.initializer.iter().flat_map(|tensor| &tensor.name) {
        values.insert(name, Value::default());
    }
    for name in graph.input.iter().flat_map(|input| &input.name) {
        let varies = true;
        values.entry(name).or_insert(Value { depth: 0, varies });
    }
    for node in &graph.node {
        let operator = node.op_type.as_deref().unwrap_or_default();
        if node.attribute.iter().any(|attribute| attribute.g.is_some()) {
            return Err(format!("a model with a {operator} has no fixed cost"));
        }
        let mut result = Value::default();
        let operands = node.input.iter().enumerate();
        for (place, name) in operands.filter(|(_, name)| !name.is_empty()) {
            let operand = values.get(name.as_str());
            let operand = operand.ok_or_else(|| format!("{name:?} is used before it is made"))?;
            let unknown = || format!("sites cannot run the operator {operator}");
            if operand.varies && !keeps_shapes(operator, place).ok_or_else(unknown)? {
                return Err(format!(
                    "the size of a {operator} may depend on a patient's values, so the model has \
                     no fixed cost"
                ));
            }
            result.depth = result.depth.max(operand.depth + 1);
            // No shape so far varies, or the graph would have been refused.
            result.varies |= operand.varies && !matches!(operator, "Shape" | "Size");
        }
        if result.depth > DEPTH_MAX {
            return Err(format!(
                "it has more than {DEPTH_MAX} operators one after another; add terms with one Sum"
            ));
        }
        for name in node.output.iter().filter(|name| !name.is_empty()) {
            if values.insert(name, result).is_some() {
                return Err(format!("{name:?} is made twice"));
            }
        }
    }
    Ok(())
}
