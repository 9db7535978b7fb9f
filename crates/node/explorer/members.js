// Operators and watchers.

/** @import { Schemas } from "./api.js" */
import { createElement, createLink, formatCount, formatNumber } from "./dom.js";

const GROUPS = /** @type {const} */ ([
  { role: "operator", title: "Operators" },
  { role: "cosigning_watcher", title: "Cosigning watchers" },
]);

/**
 * The ledger knows only the renewals in the base blocks that it has imported.
 * @param {number} leaseEnd
 * @param {number} tip
 * @param {number} importedHeight
 */
function createLease(leaseEnd, tip, importedHeight) {
  if (leaseEnd >= tip)
    return createElement("div.good", `Lease: ${formatCount(leaseEnd - tip, "block")} left`);
  return leaseEnd < importedHeight
    ? createElement("div.bad", "Lease expired")
    : createElement("div.muted", `Lease live at base block ${formatNumber(importedHeight)}`);
}

/**
 * @param {Schemas["MemberStatus"]} status
 * @param {number} tip
 * @param {number} importedHeight
 */
function createCard({ member, stake, is_active, is_slashed, lease_end }, tip, importedHeight) {
  return createElement(
    "div",
    createLink(member.address),
    createElement("div.muted", `Stake ${formatNumber(stake)}`),
    typeof lease_end === "number" && createLease(lease_end, tip, importedHeight),
    !is_active && createElement("div.bad", is_slashed ? "Slashed" : "No seat"),
  );
}

/** @param {Schemas["StandingWatcher"]} watcher */
function createStandingCard({ address, bond, left_height }) {
  return createElement(
    "div",
    createLink(address),
    createElement("div.muted", `Bond ${formatNumber(bond)}`),
    typeof left_height === "number" && createElement("div.warning", "Leaving"),
  );
}

/**
 * @param {string} title
 * @param {number} count
 * @param {HTMLElement[]} cards
 */
function createGroup(title, count, cards) {
  return (
    cards.length > 0 && [
      createElement("h2", `${title} (${count})`),
      createElement("div.members", cards),
    ]
  );
}

/**
 * @param {Schemas["MemberStatus"][]} members
 * @param {Schemas["StandingWatcher"][]} standingWatchers
 * @param {number} tip
 * @param {number} importedHeight
 */
export function renderMembers(members, standingWatchers, tip, importedHeight) {
  const groups = GROUPS.map(({ role, title }) => {
    const group = members.filter(({ member }) => member.role === role);
    const seatCount = group.filter((status) => status.is_active).length;
    const cards = group
      .toSorted((a, b) => Number(b.is_active) - Number(a.is_active))
      .map((status) => createCard(status, tip, importedHeight));
    return createGroup(title, seatCount, cards);
  });
  const cards = standingWatchers.map(createStandingCard);
  return [groups, createGroup("Standing watchers", cards.length, cards)];
}
