//! Agreement with onnxruntime is tested in tests/onnxruntime.rs.

use proptest::prelude::*;
use prost::Message;

use crate::Network;
use crate::proto::{Attribute, FLOAT, Graph, Model, Named, Node, Tensor};

/// A model from `x` to `y`, with nodes written like "y Add x b", and the constants `w` (2 x 2), `v`
/// (2 x 1) and `b`.
fn model(nodes: &[&str], bias: f32) -> Vec<u8> {
    let node = |text: &&str| {
        let words: Vec<String> = text.split(' ').map(Into::into).collect();
        Node {
            outputs: words[..1].into(),
            operator: words[1].clone(),
            inputs: words[2..].into(),
            attributes: vec![],
        }
    };
    let tensor = |name: &str, dims: &[i64], floats: &[f32]| Tensor {
        name: name.into(),
        dims: dims.into(),
        floats: floats.into(),
        data_type: FLOAT,
        ..Tensor::default()
    };
    let graph = Graph {
        nodes: nodes.iter().map(node).collect(),
        initializers: vec![
            tensor("w", &[2, 2], &[1.0, -2.0, 3.0, -4.0]),
            tensor("v", &[2, 1], &[0.5, 9.0]),
            tensor("b", &[], &[bias]),
        ],
        inputs: vec![Named { name: "x".into() }],
        outputs: vec![Named { name: "y".into() }],
    };
    Model { graph: Some(graph) }.encode_to_vec()
}

const LAYERS: [&str; 3] = ["h Gemm x w b", "r Relu h", "y MatMul r v"];

#[test]
fn runs_two_layers() {
    let network = Network::read(&model(&LAYERS, 1.0), 2).unwrap();
    assert_eq!(network.run(&[1.0, 2.0], &mut Vec::new()), 4.0);
}

#[test]
fn says_why_it_refuses() {
    let check = |nodes: &[&str], bias, inputs, expected| {
        let refusal = Network::read(&model(nodes, bias), inputs)
            .err()
            .unwrap()
            .to_string();
        assert!(refusal.contains(expected), "{refusal}");
    };
    check(
        &["h LSTM x", "y MatMul h v"],
        1.0,
        2,
        "LSTM is not supported",
    );
    check(&LAYERS, f32::NAN, 2, "not finite");
    check(&LAYERS, 1.0, 3, "takes 2 numbers but is given 3");
    check(&["y Relu x"], 1.0, 2, "one number for each record");
    check(&["y Add x v"], 1.0, 2, "not matrices");
    check(
        &["h Reshape x b", "y MatMul h v"],
        1.0,
        2,
        "Reshape is not supported",
    );
    check(&vec!["y Relu x"; 10_000], 1.0, 1_000, "too large");
    check(&vec!["y Identity x"; 30_000], 1.0, 1, "graph is too large");
}

#[test]
fn an_axis_that_does_not_run_along_the_row_is_refused() {
    // Gives `operator` the axis 1, and the constant `b` this shape.
    let read = |nodes: &[&str], operator: &str, dims: &[i64]| {
        let mut model = Model::decode(&model(nodes, 1.0)[..]).unwrap();
        let graph = model.graph.as_mut().unwrap();
        graph.initializers[2].dims = dims.into();
        let node = graph
            .nodes
            .iter_mut()
            .find(|node| node.operator == operator);
        node.unwrap().attributes.push(Attribute {
            name: "axis".into(),
            integer: 1,
            ..Attribute::default()
        });
        Network::read(&model.encode_to_vec(), 2)
    };
    let (gather, softmax) = (
        ["y Gather x b"],
        ["h Add x b", "s Softmax h", "y MatMul s v"],
    );
    assert!(read(&gather, "Gather", &[1]).is_ok() && read(&gather, "Gather", &[1, 1]).is_err());
    assert!(read(&softmax, "Softmax", &[1, 1]).is_ok());
    assert!(read(&softmax, "Softmax", &[1, 1, 1]).is_err());
}

#[test]
fn the_cost_follows_what_a_network_computes_and_not_its_size() {
    let doublings = (0..16).map(|level| format!("x{} Concat x{level} x{level}", level + 1));
    let nodes = ["x0 Relu x".into()].into_iter().chain(doublings);
    let nodes: Vec<String> = nodes.chain(["y MatMul x v".into()]).collect();
    let bytes = model(&Vec::from_iter(nodes.iter().map(String::as_str)), 1.0);
    let mut model = Model::decode(&bytes[..]).unwrap();
    for node in &mut model.graph.as_mut().unwrap().nodes {
        node.attributes.push(Attribute {
            name: "axis".into(),
            integer: 1,
            ..Attribute::default()
        });
    }
    let network = Network::read(&model.encode_to_vec(), 2).unwrap();
    assert!(bytes.len() < 1000 && network.memory_bytes() > 4 << 17);
    assert!(network.operations() > 1 << 17);
}

proptest! {
    #[test]
    fn no_damage_makes_it_panic(damage in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..4)) {
        let mut bytes = model(&LAYERS, 1.0);
        for (index, byte) in damage {
            *index.get_mut(&mut bytes) = byte;
        }
        if let Ok(network) = Network::read(&bytes, 2) {
            network.run(&[1.0, 2.0], &mut Vec::new());
        }
    }

    #[test]
    fn no_graph_makes_it_panic(
        nodes in prop::collection::vec("[hy] (Gemm|MatMul|Add|Clip|Gather|Transpose|Softmax|(Batch|Layer)Normalization)( [xhwvb]){0,5}", 1..5),
    ) {
        let nodes: Vec<&str> = nodes.iter().map(String::as_str).collect();
        if let Ok(network) = Network::read(&model(&nodes, -1.0), 2) {
            network.run(&[1.0, 2.0], &mut Vec::new());
        }
    }
}

/// [`LAYERS`], with a constant `k` and nodes that the output does not need.
fn with_idle_work(constant: Tensor, idle_nodes: &[&str]) -> Vec<u8> {
    let bytes = model(&[idle_nodes, &LAYERS].concat(), 1.0);
    let mut graph = Model::decode(&bytes[..]).unwrap().graph.unwrap();
    graph.initializers.push(Tensor {
        name: "k".into(),
        data_type: FLOAT,
        ..constant
    });
    Model { graph: Some(graph) }.encode_to_vec()
}

#[test]
fn reading_takes_time_in_proportion_to_the_file() {
    let refusal = |bytes: Vec<u8>| Network::read(&bytes, 2).err().map(|why| why.to_string());
    let tensor = |dims: Vec<i64>, count| Tensor {
        dims,
        floats: vec![1.0; count],
        ..Tensor::default()
    };
    // Each use of a constant walks its dimensions.
    let mut of_high_rank = Model::decode(&with_idle_work(tensor(vec![1; 9], 1), &[])[..]).unwrap();
    of_high_rank.graph.as_mut().unwrap().nodes[0].inputs[2] = "k".into();
    let why = refusal(of_high_rank.encode_to_vec());
    assert_eq!(why.unwrap(), "a tensor may have 8 dimensions at most");

    let matrix = || tensor(vec![100, 100], 10_000);
    assert_eq!(
        refusal(with_idle_work(matrix(), &["t Transpose k"; 9])),
        None
    );
    let why = refusal(with_idle_work(matrix(), &["t Transpose k"; 700]));
    assert_eq!(why.unwrap(), "the model is too large to serve");
}
