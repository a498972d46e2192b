use rten_tensor::{Tensor, prelude::*};
use std::time::Instant;
fn main() {
    members();
    for n in "mlp gru lstm transformer conv lgb xgb".split(' ') {
        let r = (|| -> Result<(), Box<dyn std::error::Error>> {
            let b = std::fs::read(format!("m/{n}.onnx"))?;
            let t = Instant::now();
            let m = rten::Model::load(b)?;
            let sh = if n == "mlp" {
                vec![1, 239]
            } else {
                vec![1, 64, 239]
            };
            let l = t.elapsed();
            let x: Vec<f32> = (0..sh.iter().product::<usize>())
                .map(|i| (i % 17) as f32 / 8. - 1.)
                .collect();
            let mut ts = vec![];
            let mut o = 0.;
            for _ in 0..1000 {
                let t = Instant::now();
                let out: Tensor<f32> = m
                    .run_one(Tensor::from_data(&sh[..], x.clone()).into(), None)?
                    .try_into()?;
                o = *out.to_vec().last().unwrap();
                ts.push(t.elapsed());
            }
            ts.sort();
            println!("{n} load {l:?} p50 {:?} p99 {:?} {o}", ts[500], ts[990]);
            Ok(())
        })();
        if let Err(e) = r {
            println!("{n} {e:#}")
        }
    }
}

/// 800 shared members.
fn members() {
    let bytes = std::fs::read("m/mlp.onnx").unwrap();
    let models: Vec<_> = (0..800)
        .map(|_| rten::Model::load(bytes.clone()).unwrap())
        .collect();
    let input = Tensor::from_data(&[1, 239][..], vec![0.5f32; 239]);
    rten::thread_pool().run(|| {
        let mut times: Vec<_> = (0..200)
            .map(|_| {
                let began = Instant::now();
                models
                    .iter()
                    .for_each(|model| drop(model.run_one(input.view().into(), None).unwrap()));
                began.elapsed()
            })
            .collect();
        times.sort();
        println!("800 members p50 {:?} p99 {:?}", times[100], times[198]);
    });
}
