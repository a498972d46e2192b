//! Turns an ONNX graph into steps over one flat memory.

use std::collections::HashMap;
use std::rc::Rc;

use prost::Message;

use crate::proto::{self, Node, Tensor};
use crate::step::{self, Binary, Row, Step};
use crate::{Network, Refusal};

/// Bounds both the file and, since a graph can use one weight many times, the numbers that reading
/// it may make.
const BYTES_MAX: usize = 16 << 20;
const NUMBERS_MAX: usize = 2 * BYTES_MAX / size_of::<f32>();
/// Bounds the nodes, with their operands and attributes, and so the memory that decoding takes.
const FIELDS_MAX: usize = 100_000;

/// Reading may handle this many numbers for each byte of the file and each number that the network
/// keeps. A budget counts both, and so bounds the time that others take to read a hospital's members.
const EFFORT_MAX: usize = 32;
/// Each use of a constant walks its dimensions.
const RANK_MAX: usize = 8;

/// No trained weight or constant is as large as this.
const WEIGHT_MAX: f32 = 1e9;

type Outcome<T> = Result<T, Refusal>;

fn refuse<T>(why: impl Into<String>) -> Outcome<T> {
    Err(Refusal(why.into()))
}

#[derive(Clone)]
enum Value {
    Constant(Rc<Constant>),
    /// Its shape is 1 by ... by 1 by its length. The rank says which axis runs along it, and is
    /// unknown after a reshape to a shape that is computed.
    Row(Row, Option<usize>),
}

struct Constant {
    dims: Vec<usize>,
    values: Vec<f32>,
}

impl Constant {
    fn read(tensor: &Tensor) -> Outcome<Value> {
        if tensor.dims.len() > RANK_MAX {
            return refuse(format!("a tensor may have {RANK_MAX} dimensions at most"));
        }
        let values: Vec<f32> = match tensor.data_type {
            proto::FLOAT => {
                let raw = tensor
                    .raw
                    .as_chunks()
                    .0
                    .iter()
                    .map(|bytes| f32::from_le_bytes(*bytes));
                raw.chain(tensor.floats.iter().copied()).collect()
            }
            proto::INT64 => {
                let raw = tensor
                    .raw
                    .as_chunks()
                    .0
                    .iter()
                    .map(|bytes| i64::from_le_bytes(*bytes));
                raw.chain(tensor.integers.iter().copied())
                    .map(|integer| integer as f32)
                    .collect()
            }
            _ => return refuse("weights must be 32-bit floats"),
        };
        let dims: Vec<usize> = tensor.dims.iter().map(|&dim| dim as usize).collect();
        let count = dims
            .iter()
            .try_fold(1, |count: usize, &dim| count.checked_mul(dim));
        if values.is_empty() || count != Some(values.len()) {
            return refuse("a tensor's data does not fill its shape");
        }
        if !values.iter().all(|value| value.abs() < WEIGHT_MAX) {
            return refuse("a weight is not finite or absurdly large");
        }
        Ok(Value::Constant(Rc::new(Self { dims, values })))
    }

    fn matrix(&self) -> Outcome<(usize, usize)> {
        match self.dims[..] {
            [rows, columns] => Ok((rows, columns)),
            _ => refuse("weights must form a matrix"),
        }
    }

    fn transposed(&self) -> Outcome<Self> {
        let (rows, columns) = self.matrix()?;
        let values =
            (0..columns).flat_map(|column| self.values[column..].iter().step_by(columns).copied());
        Ok(Self {
            dims: vec![columns, rows],
            values: values.collect(),
        })
    }
}

pub fn compile(bytes: &[u8], inputs: usize) -> Outcome<Network> {
    if bytes.len() > BYTES_MAX {
        return refuse(format!("the model is larger than {} MiB", BYTES_MAX >> 20));
    }
    match proto::count_fields(bytes, &proto::PATH_TO_NODES) {
        Some(..=FIELDS_MAX) => {}
        Some(_) => return refuse("the model's graph is too large to serve"),
        None => return refuse("this is not an ONNX model"),
    }
    let Ok(proto::Model { graph: Some(graph) }) = proto::Model::decode(bytes) else {
        return refuse("this is not an ONNX model");
    };
    let values: HashMap<_, _> = graph
        .initializers
        .iter()
        .map(|tensor| (tensor.name.as_str(), Constant::read(tensor)))
        .collect();
    let free: Vec<_> = graph
        .inputs
        .iter()
        .filter(|input| !values.contains_key(input.name.as_str()))
        .collect();
    let ([input], [output]) = (&free[..], &graph.outputs[..]) else {
        return refuse("the model must have one input and one output");
    };

    let network = Network {
        memory: vec![0.0; inputs],
        inputs,
        steps: Vec::new(),
        output: 0,
    };
    let mut compiler = Compiler {
        values,
        network,
        numbers: 0,
        file_bytes: bytes.len(),
    };
    compiler
        .values
        .insert(&input.name, Ok(Value::Row(0..inputs, Some(2))));
    for node in &graph.nodes {
        // A refusal counts only once the output needs it. Exporters add sums over shapes, which it
        // never does.
        let value = compiler.node(node);
        compiler.spend(1)?;
        compiler
            .values
            .extend(node.outputs.first().map(|name| (name.as_str(), value)));
    }
    match compiler.named(&output.name)? {
        Value::Row(row, _) if row.len() == 1 => Ok(Network {
            output: row.start,
            ..compiler.network
        }),
        _ => refuse("the output must be one number for each record"),
    }
}

struct Compiler<'a> {
    values: HashMap<&'a str, Outcome<Value>>,
    network: Network,
    numbers: usize,
    file_bytes: usize,
}

impl Compiler<'_> {
    fn node(&mut self, node: &Node) -> Outcome<Value> {
        let operator = node.operator.as_str();
        match operator {
            "Identity" | "Dropout" => self.operand(node, 0),
            "Constant" => match node
                .attribute("value")
                .and_then(|attribute| attribute.tensor.as_ref())
            {
                Some(tensor) => Constant::read(tensor),
                None => refuse("a Constant must hold a tensor"),
            },
            "Transpose"
                if node
                    .attribute("perm")
                    .is_none_or(|perm| perm.integers == [1, 0]) =>
            {
                Ok(Value::Constant(Rc::new(
                    self.constant(node, 0)?.transposed()?,
                )))
            }
            _ => Ok(Value::Row(self.computed(node)?, self.rank_of_result(node))),
        }
    }

    fn rank(&self, node: &Node, operand: usize) -> Option<usize> {
        match self.operand(node, operand).ok()? {
            Value::Row(_, rank) => rank,
            Value::Constant(constant) => Some(constant.dims.len()),
        }
    }

    /// The rank of what [`Self::computed`] makes of a node.
    fn rank_of_result(&self, node: &Node) -> Option<usize> {
        let listed_axes = || match self.operand(node, 1) {
            Ok(Value::Constant(list)) => Some(list.values.len()),
            _ => node.attribute("axes").map(|axes| axes.integers.len()),
        };
        match node.operator.as_str() {
            "Flatten" | "Gemm" => Some(2),
            "Gather" => (self.rank(node, 0)? + self.rank(node, 1)?).checked_sub(1),
            "Reshape" => listed_axes(),
            "Squeeze" => self.rank(node, 0)?.checked_sub(listed_axes()?),
            "Unsqueeze" => Some(self.rank(node, 0)? + listed_axes()?),
            operator if step::binary(operator).is_some() => {
                Some(self.rank(node, 0)?.max(self.rank(node, 1)?))
            }
            _ => self.rank(node, 0),
        }
    }

    fn computed(&mut self, node: &Node) -> Outcome<Row> {
        let operator = node.operator.as_str();
        let x = self.row(node, 0)?;
        let rank = self.rank(node, 0);
        let along_row = |default| match usize::try_from(node.integer("axis", default)) {
            Ok(axis) => rank == Some(axis + 1),
            Err(_) => node.integer("axis", default) == -1,
        };
        let exact = node
            .attribute("approximate")
            .is_none_or(|how| how.text == b"none");
        if let Some((function, alpha)) = step::unary(operator).filter(|_| exact) {
            return self.push(x.len(), Step::Map(x, function, node.float("alpha", alpha)));
        }
        if let Some(function) = step::binary(operator) {
            return self.zip(x, node, 1, function);
        }
        match operator {
            "MatMul" => self.dense(x, node, false),
            "Gemm"
                if (
                    node.float("alpha", 1.0),
                    node.float("beta", 1.0),
                    node.integer("transA", 0),
                ) == (1.0, 1.0, 0) =>
            {
                let product = self.dense(x, node, node.integer("transB", 0) != 0)?;
                self.zip_if_given(product, node, 2, |x, bias| x + bias)
            }
            "Clip" if node.attributes.is_empty() => {
                let raised = self.zip_if_given(x, node, 1, step::larger)?;
                self.zip_if_given(raised, node, 2, |x, most| if x > most { most } else { x })
            }
            "LayerNormalization" if along_row(-1) => {
                let standard =
                    self.push(x.len(), Step::Standardise(x, node.float("epsilon", 1e-5)))?;
                self.scale_and_shift(standard, node)
            }
            "BatchNormalization" if node.integer("training_mode", 0) == 0 => {
                let centred = self.zip(x, node, 3, |x, mean| x - mean)?;
                let variance = self.row(node, 4)?;
                let root = Step::Map(
                    variance.clone(),
                    |x, epsilon| (x + epsilon).sqrt(),
                    node.float("epsilon", 1e-5),
                );
                let deviation = self.push(variance.len(), root)?;
                let standard = self.zip_rows(centred, deviation, |x, deviation| x / deviation)?;
                self.scale_and_shift(standard, node)
            }
            "Softmax" if along_row(-1) => self.push(x.len(), Step::Softmax(x)),
            "Concat" if along_row(0) => {
                let rows: Vec<Row> = (0..node.inputs.len())
                    .map(|index| self.row(node, index))
                    .collect::<Outcome<_>>()?;
                self.push(rows.iter().map(Row::len).sum(), Step::Concatenate(rows))
            }
            // A matrix of columns would make several rows.
            "Gather" if along_row(0) && self.rank(node, 1) <= Some(1) => {
                let columns = self.constant(node, 1)?;
                let rows: Vec<Row> = columns
                    .values
                    .iter()
                    .map(|&column| pick(&x, column))
                    .collect::<Outcome<_>>()?;
                self.push(rows.len(), Step::Concatenate(rows))
            }
            "Flatten" if node.integer("axis", 1) == 1 && rank >= Some(2) => Ok(x),
            "Flatten" | "Reshape" | "Squeeze" | "Unsqueeze" if x.len() == 1 => Ok(x),
            _ => refuse(format!(
                "the operator {operator:.40} is not supported, or not as it is used here"
            )),
        }
    }

    fn dense(&mut self, x: Row, node: &Node, by_output: bool) -> Outcome<Row> {
        let given = self.constant(node, 1)?;
        let weights = if by_output {
            given
        } else {
            Rc::new(given.transposed()?)
        };
        let (outputs, inputs) = weights.matrix()?;
        if inputs != x.len() {
            return refuse(format!(
                "a layer takes {inputs} numbers but is given {}",
                x.len()
            ));
        }
        self.push(outputs, Step::Dense(x, weights.values.clone()))
    }

    fn scale_and_shift(&mut self, x: Row, node: &Node) -> Outcome<Row> {
        let scaled = self.zip(x, node, 1, |x, scale| x * scale)?;
        self.zip_if_given(scaled, node, 2, |x, shift| x + shift)
    }

    fn zip_if_given(
        &mut self,
        x: Row,
        node: &Node,
        operand: usize,
        function: Binary,
    ) -> Outcome<Row> {
        if node.has(operand) {
            self.zip(x, node, operand, function)
        } else {
            Ok(x)
        }
    }

    fn zip(&mut self, x: Row, node: &Node, operand: usize, function: Binary) -> Outcome<Row> {
        let other = self.row(node, operand)?;
        self.zip_rows(x, other, function)
    }

    fn zip_rows(&mut self, left: Row, right: Row, function: Binary) -> Outcome<Row> {
        match (left.len(), right.len()) {
            (a, b) if a == b || a == 1 || b == 1 => {
                self.push(a.max(b), Step::Zip(left, right, function))
            }
            (a, b) => refuse(format!("rows of {a} and {b} numbers cannot be combined")),
        }
    }

    fn push(&mut self, length: usize, step: Step) -> Outcome<Row> {
        self.spend(length)?;
        let result = self.store(std::iter::repeat_n(0.0, length));
        self.network.steps.push((step, result.clone()));
        Ok(result)
    }

    fn store(&mut self, values: impl Iterator<Item = f32>) -> Row {
        let start = self.network.memory.len();
        self.network.memory.extend(values);
        start..self.network.memory.len()
    }

    fn spend(&mut self, numbers: usize) -> Outcome<()> {
        self.numbers = self.numbers.saturating_add(numbers);
        let charged = self.file_bytes + self.network.memory.len();
        if self.numbers > NUMBERS_MAX.min(EFFORT_MAX * charged) {
            refuse("the model is too large to serve")
        } else {
            Ok(())
        }
    }

    fn named(&self, name: &str) -> Outcome<Value> {
        self.values
            .get(name)
            .cloned()
            .unwrap_or_else(|| refuse("a value is used before it is made"))
    }

    fn operand(&self, node: &Node, index: usize) -> Outcome<Value> {
        self.named(node.inputs.get(index).map_or("", String::as_str))
    }

    fn constant(&mut self, node: &Node, index: usize) -> Outcome<Rc<Constant>> {
        match self.operand(node, index)? {
            Value::Constant(constant) => self.spend(constant.values.len()).map(|()| constant),
            Value::Row(..) => refuse(format!(
                "{:.40} is supported only on weights",
                node.operator
            )),
        }
    }

    fn row(&mut self, node: &Node, index: usize) -> Outcome<Row> {
        match self.operand(node, index)? {
            Value::Row(row, _) => self.spend(row.len()).map(|()| row),
            Value::Constant(constant)
                if constant.dims.iter().rev().skip(1).all(|&dim| dim == 1) =>
            {
                self.spend(constant.values.len())?;
                Ok(self.store(constant.values.iter().copied()))
            }
            Value::Constant(_) => refuse(format!(
                "{:.40} is supported only on rows, not matrices",
                node.operator
            )),
        }
    }
}

/// One column of a row; a negative one counts from the end.
fn pick(row: &Row, column: f32) -> Outcome<Row> {
    let index = (column as isize + if column < 0.0 { row.len() as isize } else { 0 }) as usize;
    if index < row.len() {
        Ok(row.start + index..row.start + index + 1)
    } else {
        refuse("Gather is out of range")
    }
}
