// Operators and cosigning watchers.

/** @import { Schemas } from "./api.js" */
import { createElement, createLink, formatCount, formatNumber } from "./dom.js";

const GROUPS = /** @type {const} */ ([
  { role: "operator", title: "Operators" },
  { role: "cosigning_watcher", title: "Cosigning watchers" },
]);

/** @param {number} remainingBlocks */
function createLease(remainingBlocks) {
  return remainingBlocks >= 0
    ? createElement("div.good", `Lease: ${formatCount(remainingBlocks, "block")} left`)
    : createElement("div.bad", "Lease expired");
}

/**
 * @param {Schemas["MemberStatus"]} status
 * @param {number} tip
 */
function createCard({ member, stake, is_active, lease_end }, tip) {
  return createElement(
    "div",
    createLink(member.address),
    createElement("div.muted", `Stake ${formatNumber(stake)}`),
    typeof lease_end === "number" && createLease(lease_end - tip),
    !is_active && createElement("div.bad", "No seat"),
  );
}

/**
 * @param {Schemas["MemberStatus"][]} members
 * @param {number} tip
 */
export function renderMembers(members, tip) {
  return GROUPS.map(({ role, title }) => {
    const group = members.filter(({ member }) => member.role === role);
    const seatCount = group.filter((status) => status.is_active).length;
    const cards = group
      .toSorted((a, b) => Number(b.is_active) - Number(a.is_active))
      .map((status) => createCard(status, tip));
    return [createElement("h2", `${title} (${seatCount})`), createElement("div.members", cards)];
  });
}
