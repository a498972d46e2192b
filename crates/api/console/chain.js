// A shard's chain of checkpoints: as it is, and before and after an erasure.

import { h, openDialog, plural, show } from "./dom.js";
import { ask, hospitalName, keepFresh } from "./site.js";

const LINKS_SHOWN = 4;

const checkpoint = (tone) => ({ slices, checkpoint: digest }) =>
  h("li", h(`span.chip.${tone}`, { title: digest }, `${slices} · `, h("code", digest.slice(0, 8))));

const gap = (words) => h("li", h("span.chip", words));

export function showChain(shard) {
  const chain = h("div.chain");
  const note = "Each checkpoint is shown with the number of slices behind it and its digest. An erasure replaces those " +
    "that saw the patient; an erased request's technical details show both chains.";
  keepFresh(openDialog(`Shard ${shard}`, h("p.note", note), chain), async () => {
    const { checkpoints } = await ask(`/v1/shards/${shard}`);
    show(chain, h("span.note", "Now"), h("ol", checkpoints.length ? checkpoints.map(checkpoint("good")) : gap("nothing trained yet")));
  });
}

/** What a certificate says one hospital did. */
export function beforeAndAfter({ site, is_signed, retirements, unlisted }) {
  const name = hospitalName(site);
  if (!is_signed) return h("p", h("strong", `${name} `), "has not finished, or the ledger has lost its signature.");
  if (unlisted) return h("p", h("strong", `${name} `), "signed a list of replaced checkpoints that the ledger had no room for.");
  if (!retirements.length) return h("p", h("strong", `${name} `), "deleted its records. No checkpoint had seen them.");
  // A base, the members over it and a candidate each have shards of their own.
  const hasParts = retirements.some(({ spec }) => spec !== retirements[0].spec);
  return retirements.map(({ spec, shard, retired, replacements }) => {
    // A lone last checkpoint was updated in place, and says nothing of the slices before it.
    const kept = retired.length > 1 ? retired[0].slices - 1 : 0;
    const row = (label, tone, heads) => {
      const links = heads.map(checkpoint(tone));
      if (links.length > LINKS_SHOWN) links.splice(2, links.length - 3, gap(`${links.length - 3} more`));
      return [h("span.note", label), h("ol", kept > 0 && gap(`${plural(kept, "slice")} kept`), links)];
    };
    return h("section",
      h("h3", `${name}, shard ${shard} `, hasParts && ["of model part ", h("code", spec.slice(0, 8)), " "],
        h("span.note", `${plural(retired.length, "checkpoint")} deleted and replaced`)),
      h("div.chain", row("Before", "bad", retired), row("After", "good", replacements)));
  });
}
