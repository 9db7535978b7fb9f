// Operators and watchers.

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
function createCard({ member, stake, is_active, is_slashed, lease_end }, tip) {
  return createElement(
    "div",
    createLink(member.address),
    createElement("div.muted", `Stake ${formatNumber(stake)}`),
    typeof lease_end === "number" && createLease(lease_end - tip),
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
 */
export function renderMembers(members, standingWatchers, tip) {
  const groups = GROUPS.map(({ role, title }) => {
    const group = members.filter(({ member }) => member.role === role);
    const seatCount = group.filter((status) => status.is_active).length;
    const cards = group
      .toSorted((a, b) => Number(b.is_active) - Number(a.is_active))
      .map((status) => createCard(status, tip));
    return createGroup(title, seatCount, cards);
  });
  const cards = standingWatchers.map(createStandingCard);
  return [groups, createGroup("Standing watchers", cards.length, cards)];
}
