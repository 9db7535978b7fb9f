// Requests to the node that serves this page. The types come from its OpenAPI document.

/** @import { components, paths } from "./openapi.js" */
/** @typedef {components["schemas"]} Schemas */
/**
 * @template {keyof paths} Path
 * @typedef {paths[Path] extends { get: { responses: { 200: { content: { "application/json": infer Body } } } } } ? Body : never} ResponseBody
 */

const REQUEST_TIMEOUT_MS = 5000;

/** The node refused a parameter. */
export class InputError extends Error {}

/**
 * Keeps an integer beyond 2^53 exact, as a BigInt. Only amounts are that large, so they are
 * converted with `BigInt` before any exact arithmetic.
 * @param {string} _key
 * @param {unknown} value
 * @param {{ source: string }} [context]
 */
function reviveInteger(_key, value, context) {
  const isInexact = Number.isInteger(value) && !Number.isSafeInteger(value);
  return isInexact && context ? BigInt(context.source) : value;
}

/**
 * Returns the route's response, or null for 404.
 * @template {keyof paths} Path
 * @param {Path} path
 * @param {Record<string, string | number>} [parameters] Those that the path lacks form the query.
 * @returns {Promise<ResponseBody<Path> | null>}
 */
export async function findResource(path, parameters = {}) {
  const entries = Object.entries(parameters).map(([name, value]) => [name, String(value)]);
  const query = new URLSearchParams(entries);
  const filledPath = path.replace(/\{(\w+)\}/g, (_, name) => {
    query.delete(name);
    return encodeURIComponent(parameters[name] ?? "");
  });
  // The URL is relative, so that a proxy may serve the node under a prefix.
  const url = `.${filledPath}${query.size > 0 ? `?${query}` : ""}`;
  const response = await fetch(url, {
    // Without a quorum, a watcher then answers from its last state, and the page says so.
    headers: { "tovana-accept-stale": "true" },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  if (response.status === 404) return null;
  const body = JSON.parse(await response.text(), reviveInteger);
  if (body?.code === "malformed_request") throw new InputError(body.message);
  if (!response.ok) throw new Error(body.message);
  return body;
}

/**
 * Like `findResource`, for a resource that always exists.
 * @template {keyof paths} Path
 * @param {Path} path
 * @param {Record<string, string | number>} [parameters]
 */
export async function fetchResource(path, parameters) {
  const body = await findResource(path, parameters);
  if (body === null) throw new Error(`the node does not serve ${path}`);
  return body;
}
