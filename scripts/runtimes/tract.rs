use std::time::Instant;
use tract_onnx::prelude::*;
fn main() {
    for n in "mlp gru lstm transformer conv lgb xgb".split(' ') {
        let r = (|| -> TractResult<()> {
            let b = std::fs::read(format!("m/{n}.onnx"))?;
            let t = Instant::now();
            let m = tract_onnx::onnx()
                .model_for_read(&mut &b[..])?
                .into_optimized()?;
            let sh = m.input_fact(0)?.shape.as_concrete().unwrap().to_vec();
            let m = m.into_runnable()?;
            let l = t.elapsed();
            let x: Vec<f32> = (0..sh.iter().product::<usize>())
                .map(|i| (i % 17) as f32 / 8. - 1.)
                .collect();
            let mut ts = vec![];
            let mut o = 0.;
            for _ in 0..1000 {
                let t = Instant::now();
                let out = m.run(tvec!(Tensor::from_shape(&sh, &x)?.into()))?;
                o = *out
                    .last()
                    .unwrap()
                    .try_as_plain_ram()?
                    .as_slice::<f32>()?
                    .last()
                    .unwrap();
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
