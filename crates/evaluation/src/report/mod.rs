//! The findings as one HTML file that needs nothing else, and as text.

mod plot;

use std::fmt;

use maud::{DOCTYPE, Markup, PreEscaped, html};

use self::plot::{Axis, Plot, whisker};
use crate::{Curves, Estimate, Estimates, Evaluation, GroupFindings, Measure};

const GROUP_MEASURES: [Measure; 5] = [
    Measure::Auroc,
    Measure::Auprc,
    Measure::PredictedOverObserved,
    Measure::Utility,
    Measure::AlertRate,
];

impl Evaluation {
    /// The report.
    pub fn html(&self) -> String {
        let everyone = &self.groups[0];
        let page = html! {
            (DOCTYPE)
            html lang="en" {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { "Tamsin model evaluation" }
                style { (PreEscaped(include_str!("style.css"))) }
                h1 { "Model evaluation" }
                p { "Version " code { (self.model_version) } }
                p { (self.summary()) }
                h2 { "Overall" }
                (overall(everyone))
                (self.plots())
                @if let Some(weighing) = &self.weighing {
                    h2 { "The members' weight" }
                    pre { (weighing.to_string()) }
                }
                @for groups in self.groups[1..].chunk_by(|a, b| a.by == b.by) {
                    h2 { "By " (groups[0].by) }
                    (by_group(groups, everyone))
                }
                footer {
                    "Every measure counts hours. An hour is positive from six hours before the "
                    "onset of sepsis. "
                    "Utility is the score of the 2019 PhysioNet challenge: 0 for never "
                    "alerting, 1 for the best alerts. "
                    "A dash means too few septic patients. This is not a clinical validation."
                }
            }
        };
        page.into_string()
    }

    fn summary(&self) -> String {
        let GroupFindings {
            patients,
            septic_patients,
            records,
            ..
        } = &self.groups[0];
        let mut summary = format!(
            "{patients} patients, {septic_patients} of them septic, in {records} hours. An hour \
             alerts at a risk of {}. \
             Intervals are 95%, from {} resamples of patients.",
            self.settings.threshold, self.settings.resamples
        );
        summary.extend(self.overlap.remark().map(|remark| format!("\n{remark}")));
        summary
    }

    fn plots(&self) -> Markup {
        let lines = |pick: fn(&Curves) -> &Vec<[f64; 2]>| {
            self.curves.iter().map(pick).map(Vec::as_slice).collect()
        };
        let largest = |lines: &Vec<&[[f64; 2]]>, axis: usize| {
            lines
                .concat()
                .iter()
                .map(|point| point[axis])
                .fold(0.0, f64::max)
        };
        let (precision, calibration, utility) = (
            lines(|curves| &curves.precision_recall),
            lines(|curves| &curves.calibration),
            lines(|curves| &curves.utility),
        );
        let (top_risk, threshold) = (
            largest(&calibration, 0).max(largest(&calibration, 1)),
            self.settings.threshold,
        );
        let diagonal = Some([[0.0, 0.0], [1.0, 1.0]]);
        let plots = [
            Plot {
                title: "ROC",
                axes: [
                    Axis::up_to("False positive rate", 1.0),
                    Axis::up_to("Sensitivity", 1.0),
                ],
                lines: lines(|curves| &curves.roc),
                guide: diagonal,
            },
            Plot {
                title: "Precision and recall",
                axes: [
                    Axis::up_to("Sensitivity", 1.0),
                    Axis::up_to("Precision", largest(&precision, 1)),
                ],
                lines: precision,
                guide: None,
            },
            Plot {
                title: "Calibration",
                axes: [
                    Axis::up_to("Predicted risk", top_risk),
                    Axis::up_to("Observed rate", top_risk),
                ],
                lines: calibration,
                guide: diagonal,
            },
            Plot {
                title: "Utility by threshold",
                axes: [
                    Axis::up_to("Threshold", (2.0 * threshold).clamp(0.2, 1.0)),
                    Axis::up_to("Utility", largest(&utility, 1)),
                ],
                lines: utility,
                guide: Some([[threshold, 0.0], [threshold, 1.0]]),
            },
        ];
        html! { .plots { @for plot in plots { (plot.svg()) } } }
    }
}

fn overall(everyone: &GroupFindings) -> Markup {
    let (first, others) = (&everyone.models[0], &everyone.models[1..]);
    html! {
        table {
            tr {
                th {}
                @for (index, model) in everyone.models.iter().enumerate() {
                    th { (plot::key(index)) (model.model) }
                }
                @for other in others { th { (first.model) " − " (other.model) } }
            }
            @for measure in Measure::ALL {
                tr {
                    th scope="row" { (measure.title()) }
                    @for model in &everyone.models { (cell(&model.estimates, measure)) }
                    @for other in others { (cell(&other.first_minus_this, measure)) }
                }
            }
        }
    }
}

fn by_group(groups: &[GroupFindings], everyone: &GroupFindings) -> Markup {
    let auroc = |group: &GroupFindings| -> Vec<_> {
        group
            .models
            .iter()
            .map(|model| model.estimates.get(&Measure::Auroc).copied())
            .collect()
    };
    html! {
        table {
            tr {
                th { (plot::key(0)) (everyone.models[0].model) }
                th { "Patients" }
                th { "Septic" }
                th.whisker { "AUROC from 0.5 to 1" }
                @for measure in GROUP_MEASURES { th { (measure.title()) } }
            }
            @for group in groups {
                tr {
                    th scope="row" { (group.name) }
                    td { (group.patients) }
                    td { (group.septic_patients) }
                    td.whisker { (whisker(&auroc(group), auroc(everyone)[0])) }
                    @for measure in GROUP_MEASURES { (cell(&group.models[0].estimates, measure)) }
                }
            }
        }
    }
}

fn cell(estimates: &Estimates, measure: Measure) -> Markup {
    let (value, interval) = texts(estimates, measure);
    html! { td { (value) small { (interval) } } }
}

fn texts(estimates: &Estimates, measure: Measure) -> (String, String) {
    let Some(Estimate { value, interval }) = estimates.get(&measure) else {
        return ("-".into(), String::new());
    };
    let digits = if measure == Measure::Brier { 4 } else { 3 };
    let interval = interval.map(|[low, high]| format!("{low:.digits$} to {high:.digits$}"));
    (format!("{value:.digits$}"), interval.unwrap_or_default())
}

/// The overall findings, for a terminal.
impl fmt::Display for Evaluation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let models = &self.groups[0].models;
        write!(
            f,
            "Version {}\n{}\n\n{:22}",
            self.model_version,
            self.summary(),
            ""
        )?;
        models
            .iter()
            .try_for_each(|model| write!(f, "{:28}", model.model))?;
        for measure in Measure::ALL {
            write!(f, "\n{:22}", measure.title())?;
            for (value, interval) in models.iter().map(|model| texts(&model.estimates, measure)) {
                write!(f, "{value:8}{interval:20}")?;
            }
        }
        if let Some(weighing) = &self.weighing {
            write!(f, "\n\n{weighing}")?;
        }
        Ok(())
    }
}
