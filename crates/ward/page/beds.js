// How one bed is drawn.

import { duration, h } from "./dom.js";

export const HEADINGS = ["Bed", "Patient", "Risk", "Last 24 hours", "Weighs most", "Newest data", "Alert"];

const TONES = { high: "bad", unknown: "warn", below: "plain" };
const OLD_DATA_MS = 2 * 3_600_000;
const TREND = { hours: 24, step: 5, height: 32 };

/** No risk is rounded to nothing. */
export const percent = (risk) => risk < 0.001 ? "<0.1%" : `${(100 * risk).toFixed(1)}%`;

const clock = (time) => new Date(time).toLocaleTimeString(undefined, { timeStyle: "short" });

/** A bar for each hour. The scale is logarithmic and the same for every bed, with the threshold half way up. */
function trend(points, threshold) {
  const { hours, step, height } = TREND;
  const [first, last] = [points[0], points.at(-1)];
  const bar = ({ hour, risk }) => {
    const tall = Math.round(Math.min(height, Math.max(2, height / 2 * (1 + Math.log10(risk / threshold)))));
    return h(risk >= threshold ? "rect.bad" : "rect", { x: step * (hours - 1 - last.hour + hour), y: height - tall, width: step - 1, height: tall });
  };
  const label = `From ${percent(first.risk)} in hour ${first.hour} of the stay to ${percent(last.risk)} in hour ${last.hour}`;
  return h("svg.trend", { viewBox: `0 0 ${hours * step} ${height}`, role: "img", "aria-label": label },
    h("title", label), points.map(bar), h("line", { x1: 0, x2: hours * step, y1: height / 2, y2: height / 2 }));
}

/** Says it in words, since an arrow would be read as a high or a low value. */
function reason({ measurement, effect, latest }) {
  const value = latest === null || measurement === "Gender" ? "" : ` ${Number(latest.toPrecision(3))}`;
  return h(effect > 0 ? "span.chip.warn" : "span.chip.empty", `${measurement}${value} ${effect > 0 ? "raises" : "lowers"}`);
}

function age(time, now) {
  if (!time) return h("span.note", "Unknown");
  const ms = new Date(now) - new Date(time);
  return h(ms < OLD_DATA_MS ? "span" : "span.old", ms < 60_000 ? "Under 1 min old" : `${duration(ms)} old`);
}

function alarm(bed) {
  const button = (label, method) => h("button", { "data-key": bed.id, "data-method": method, "aria-label": `${label} ${bed.patient_id}` }, label);
  if (bed.snoozed_until) return [h("span.note", `Snoozed until ${clock(bed.snoozed_until)} by ${bed.snoozed_by}`), button("End snooze", "DELETE")];
  return bed.level === "high" && button("Snooze", "POST");
}

export function rows(bed, board) {
  const isKnown = bed.level !== "unknown";
  const cells = [
    [h("strong", [bed.room, bed.bed].filter(Boolean).join(" · ") || "No bed"), h("span.note", bed.unit)],
    [bed.name, h(bed.name ? "span.note" : "span", bed.patient_id)],
    [h("span.risk", isKnown ? percent(bed.risk) : "Not scored"), bed.level === "high" && h("span.note", "High")],
    isKnown && trend(bed.trend, board.alert_threshold),
    isKnown && h("div.chips", bed.drivers.map(reason)),
    age(bed.data_as_of, board.now),
    alarm(bed),
  ];
  const doubts = [bed.no_risk_because, ...bed.warnings.map(({ detail }) => detail)].filter(Boolean);
  return h(`tbody.${TONES[bed.level]}`, { "data-bed": bed.id },
    h("tr", cells.map((cell) => h("td", cell))),
    doubts.length > 0 && h("tr", h("td", { colspan: HEADINGS.length }, doubts.map((doubt) => h("span.doubt", doubt)))));
}
