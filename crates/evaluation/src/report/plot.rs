//! Line plots and intervals in SVG.

use maud::{Markup, html};

use crate::Estimate;

/// The side of a plot's frame, in the units of its view box.
const SIDE: f64 = 200.0;

/// Runs from zero to a round number.
pub struct Axis {
    title: &'static str,
    step: f64,
    steps: u32,
}

impl Axis {
    pub fn up_to(title: &'static str, largest: f64) -> Self {
        let round = [0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1];
        let step = round
            .into_iter()
            .find(|step| largest <= 5.0 * step)
            .unwrap_or(0.2);
        Self {
            title,
            step,
            steps: ((largest / step).ceil() as u32).clamp(1, 5),
        }
    }

    fn offset(&self, value: f64) -> f64 {
        (10.0 * SIDE * value / (self.step * f64::from(self.steps))).round() / 10.0
    }

    /// Each tick's offset and value.
    fn ticks(&self) -> impl Iterator<Item = (f64, f64)> {
        let values =
            (0..=self.steps).map(|index| (f64::from(index) * self.step * 1e3).round() / 1e3);
        values.map(|value| (self.offset(value), value))
    }
}

pub struct Plot<'a> {
    pub title: &'static str,
    pub axes: [Axis; 2],
    /// One for each model.
    pub lines: Vec<&'a [[f64; 2]]>,
    /// The ends of a dashed line to compare with.
    pub guide: Option<[[f64; 2]; 2]>,
}

impl Plot<'_> {
    pub fn svg(&self) -> Markup {
        let [across, up] = &self.axes;
        let points = |line: &[[f64; 2]]| -> String {
            line.iter()
                .map(|&[x, y]| format!("{},{:.1} ", across.offset(x), SIDE - up.offset(y)))
                .collect()
        };
        html! {
            figure {
                figcaption { (self.title) }
                svg viewBox="-48 -8 260 248" role="img" aria-label=(self.title) {
                    @for (x, value) in across.ticks() {
                        line.grid x1=(x) x2=(x) y2=(SIDE) {}
                        text x=(x) y=(SIDE + 14.0) { (value) }
                    }
                    @for (y, value) in up.ticks() {
                        line.grid x2=(SIDE) y1=(SIDE - y) y2=(SIDE - y) {}
                        text.end x="-5" y=(SIDE - y + 3.0) { (value) }
                    }
                    text x=(SIDE / 2.0) y=(SIDE + 32.0) { (across.title) }
                    text transform="rotate(-90)" x=(-SIDE / 2.0) y="-36" { (up.title) }
                    // An inner svg clips what lies outside the frame.
                    svg width=(SIDE) height=(SIDE) {
                        @if let Some(guide) = self.guide {
                            polyline.guide points=(points(&guide)) {}
                        }
                        @for (model, line) in self.lines.iter().enumerate() {
                            polyline class={ "line model-" (model) } points=(points(line)) {}
                        }
                    }
                }
            }
        }
    }
}

/// A sample of a model's line, to put before its name.
pub fn key(model: usize) -> Markup {
    html! {
        svg.key width="22" height="8" {
            line class={ "line model-" (model) } x2="18" y1="4" y2="4" {}
        }
    }
}

/// Each model's AUROC and its interval on a scale from 0.5 to 1, beside the overall value.
pub fn whisker(models: &[Option<Estimate>], overall: Option<Estimate>) -> Markup {
    let x = |auroc: f64| format!("{:.1}%", (200.0 * (auroc - 0.5)).max(0.0));
    html! {
        svg width="180" height="30" aria-hidden="true" {
            @for end in ["0%", "100%"] { line.grid x1=(end) x2=(end) y2="100%" {} }
            @if let Some(overall) = overall {
                line.guide x1=(x(overall.value)) x2=(x(overall.value)) y2="100%" {}
            }
            @for (model, estimate) in models.iter().enumerate() {
                @let y = 30 * (model + 1) / (models.len() + 1);
                @if let Some(Estimate { value, interval }) = *estimate {
                    g class={ "model-" (model) } {
                        @if let Some([low, high]) = interval {
                            line.span x1=(x(low)) x2=(x(high)) y1=(y) y2=(y) {}
                        }
                        circle cx=(x(value)) cy=(y) r="2.5" {}
                    }
                }
            }
        }
    }
}
