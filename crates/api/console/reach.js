// Whom a list finds: each hospital's share of it, and whether it matches anybody at all.

import { callout, count, h, paged } from "./dom.js";

/** The site's troubles are clauses. */
export const sentence = (text) => `${text[0].toUpperCase()}${text.slice(1)}.`;

const percent = ({ erased, patients }) => (100 * erased < patients ? "under 1%" : `${Math.floor((100 * erased) / patients)}%`);

export const unmatched = ({ trouble, is_partly_unmatched }, ...more) =>
  Boolean(trouble) && callout("bad", is_partly_unmatched ? "Part of this list matches nobody" : "This list matches nobody", h("p", sentence(trouble)), more);

export const largeShare = ({ is_large }) => is_large && callout("bad", "This list may erase much of a hospital",
  h("p", "It may take over a quarter of one hospital's patients. Check that it names those who have opted out, and not those who have not."));

export function shares({ shares, other_percent_max }) {
  const cells = (share) => [share.hospital, count(share.erased), count(share.patients), h("strong", percent(share))];
  return (shares.length > 0 || other_percent_max > 0) && h("section.card.stack", { "aria-label": "Each hospital's share" },
    h("h2", "Each hospital's share"),
    shares.length > 0 && paged(shares, ["Hospital", "On the list", "All its patients", "Share"], cells).element,
    other_percent_max > 0 && h("p", `No ${shares.length ? "other " : ""}hospital loses more than ${other_percent_max}% of its patients.`));
}
