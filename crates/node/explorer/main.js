// Refreshes each section on its own, so that one failing route does not stop the others.

/** @import { Content } from "./dom.js" */
import { fetchResource, findResource, InputError } from "./api.js";
import { renderClaims } from "./claims.js";
import { renderConnection } from "./connection.js";
import { renderDisputes } from "./disputes.js";
import { createBadge, createElement, getElement, replaceContent } from "./dom.js";
import { renderMembers } from "./members.js";
import { renderActivity, renderFunds, renderSettlement } from "./overview.js";
import { renderSearchResult } from "./search.js";

const REFRESH_INTERVAL_MS = 1000;

/** @type {Record<string, (tip: number) => Promise<Content>>} */
const SECTIONS = {
  funds: async (tip) => renderFunds(await fetchResource("/v1/totals"), tip),
  settlement: async (tip) => renderSettlement(await fetchResource("/v1/settlement"), tip),
  disputes: async (tip) =>
    renderDisputes(
      (await findResource("/v1/disputes")) ?? [],
      await fetchResource("/v1/claims"),
      tip,
    ),
  claims: async (tip) => renderClaims(await fetchResource("/v1/claims"), tip),
  members: async (tip) => {
    const { base_height } = await fetchResource("/v1/totals");
    return renderMembers(
      await fetchResource("/v1/members"),
      await fetchResource("/v1/standing-watchers"),
      tip,
      base_height,
    );
  },
};

/** @param {"query" | "cursor"} name */
function getParameter(name) {
  // Unlike `decodeURIComponent`, this accepts any text.
  return new URLSearchParams(`query=${location.hash.slice(1)}`).get(name)?.trim() ?? "";
}

/**
 * @param {string} id
 * @param {Promise<Content>} content
 */
function explainFailure(id, content) {
  return content.catch((error) =>
    error instanceof InputError
      ? createElement("p.warning", `Check the spelling: ${error.message}`)
      : createElement("p.bad", `Cannot load the ${id}: ${error.message}`),
  );
}

/** @param {number} tip */
async function refreshResult(tip) {
  const [hash, query, cursor] = [location.hash, getParameter("query"), getParameter("cursor")];
  const content = query && (await explainFailure("result", renderSearchResult(query, cursor, tip)));
  // A slow answer must not replace the result of a later search.
  if (hash === location.hash) showResult(content);
}

/** @param {Content} content */
function showResult(content) {
  replaceContent("result", content);
  getElement("result").hidden = !getParameter("query");
}

async function refreshPage() {
  const requests = Promise.all([fetchResource("/v1/status"), fetchResource("/v1/base-status")]);
  const [status, base] = await requests.catch(() => []);
  if (!status || !base) {
    replaceContent("connection", createBadge("bad", "Node unreachable"));
    showResult(createElement("p.bad", "Cannot load the result: the node does not answer."));
    for (const id of ["activity", ...Object.keys(SECTIONS)]) {
      replaceContent(
        id,
        createElement("p.bad", `Cannot load the ${id}: the node does not answer.`),
      );
    }
    return;
  }
  replaceContent("connection", renderConnection(status, base));
  replaceContent("activity", renderActivity(status, base.tip));
  const sections = Object.entries(SECTIONS).map(async ([id, render]) => {
    replaceContent(id, await explainFailure(id, render(base.tip)));
  });
  await Promise.all([refreshResult(base.tip), ...sections]);
}

const queryInput = /** @type {HTMLInputElement} */ (getElement("query"));
queryInput.value = getParameter("query");
getElement("search").addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = encodeURIComponent(queryInput.value.trim());
});
// A result arrives after the browser would restore the position, so the page does that itself.
history.scrollRestoration = "manual";
addEventListener("click", () => history.replaceState({ scrollY }, ""));
addEventListener("hashchange", async () => {
  const [hash, position] = [location.hash, history.state?.scrollY];
  queryInput.value = getParameter("query");
  showResult(createElement("p.muted", "Searching…"));
  scrollTo(0, 0);
  await refreshPage();
  if (position && hash === location.hash && scrollY === 0) scrollTo(0, position);
});

while (true) {
  if (!document.hidden) await refreshPage();
  await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS));
}
