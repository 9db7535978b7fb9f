/** One payment link, as its sender, its collector or an agent sees it. It needs no wallet. */

import { useSignal } from "@preact/signals";
import { Check, X } from "lucide-preact";
import { formatLinkUrl, type LinkStatus, parseLink, TovanaError } from "tovana";
import { useAction, useQuery } from "../components/hooks";
import { LanguageSelect } from "../components/language-select";
import { ErrorNotice, Notice, Spinner } from "../components/notices";
import { Screen } from "../components/screen";
import { SharedCode } from "../components/sharing";
import { connectClient } from "../state/network";
import { getWalletUrl } from "../state/router";
import { getSession, session } from "../state/session";
import { isTransient, parseInput } from "../text/errors";
import { formatAmount } from "../text/format";
import { text } from "../text/language";
import { LinkExitScreen } from "./link-exit";
import { CreateScreen } from "./start";

export function canChange({ state }: LinkStatus): boolean {
  return state === "open" || state === "unfunded";
}

export function LinkScreen({ link }: { link: string }) {
  const wallet = session.value?.wallet;
  const [labels, action] = [text.value, useAction()];
  const view = useSignal<"summary" | "agent" | "create" | "exit">("summary");
  const result = useSignal<LinkStatus | undefined>(undefined);
  /** Whether this screen has tried to collect, so that a collection by this wallet is its own. */
  const hasTried = useSignal(false);
  const readLink = async (signal: AbortSignal) => {
    const client = await connectClient();
    parseInput("invalidCode", () => parseLink(link));
    return (wallet ?? client).readLink(link, { signal });
  };
  const query = useQuery(readLink, canChange);
  const status = result.value ?? query.value;
  const spendLink = async (isCancelling: boolean) => {
    const { wallet, account } = getSession();
    const isFirstAttempt = !hasTried.value;
    hasTried.value = true;
    try {
      const outcome = await (isCancelling ? wallet.cancelLink(link) : wallet.collectLink(link));
      if (isFirstAttempt && outcome.isRepeat && !isCancelling) hasTried.value = false;
      result.value = outcome.status;
    } catch (error) {
      if (!(error instanceof TovanaError && error.link) || canChange(error.link)) throw error;
      result.value = error.link;
    }
    account.requestRefresh();
  };
  const showSummary = () => (view.value = "summary");

  if (view.value === "create") return <CreateScreen back={showSummary} keepsRoute />;
  if (view.value === "exit") return <LinkExitScreen link={link} back={showSummary} />;
  const isNetworkDown =
    isTransient(query.error ?? action.error) ||
    session.value?.account.status.value === "unavailable";
  const exitOffer = isNetworkDown && (
    <>
      <p class="muted centered">{labels.linkExitHint}</p>
      <button class="secondary" onClick={() => (view.value = wallet ? "exit" : "create")}>
        {labels.exit}
      </button>
    </>
  );
  if (!status) {
    return (
      <Screen title={labels.link} back={wallet ? "/" : false}>
        {query.error === undefined ? <Spinner /> : <ErrorNotice error={query.error} />}
        {exitOffer}
      </Screen>
    );
  }
  const amount = <p class="figure">{formatAmount(status.amount)}</p>;
  if (status.state !== "open" && !action.isBusy)
    return <EndedLinkScreen status={status} isNew={hasTried.value} />;
  const code = <SharedCode code={formatLinkUrl(link, getWalletUrl())} />;
  if (view.value === "agent") {
    return (
      <Screen key="agent" title={labels.showAgent} back={showSummary}>
        {amount}
        <Notice>{labels.agentWarning}</Notice>
        {code}
      </Screen>
    );
  }
  if (status.isOwn) {
    return (
      <Screen title={labels.linkStates.open} back="/links">
        {amount}
        <p class="muted">{labels.linkWarning}</p>
        {code}
        <ErrorNotice error={action.error} />
        <button
          class="plain"
          aria-busy={action.isBusy}
          onClick={() => action.run(() => spendLink(true))}
        >
          {labels.cancelLink}
        </button>
        <p class="muted centered">{labels.cancelLinkHint}</p>
        {exitOffer}
      </Screen>
    );
  }
  const collect = () => (wallet ? action.run(() => spendLink(false)) : (view.value = "create"));
  return (
    <Screen
      title={labels.moneyForYou}
      back={wallet ? "/" : false}
      action={!wallet && <LanguageSelect />}
    >
      <img class="logo" src="icon.svg" alt="" />
      {amount}
      <p class="muted centered">{labels.collectHint}</p>
      <ErrorNotice error={action.error} />
      <button aria-busy={action.isBusy} onClick={collect}>
        {wallet ? labels.collect : labels.createToCollect}
      </button>
      <button class="secondary" onClick={() => (view.value = "agent")}>
        {labels.showAgent}
      </button>
      {exitOffer}
    </Screen>
  );
}

/** An agent pays cash on `Collected`, so a link that this wallet collected earlier looks different. */
function EndedLinkScreen({ status, isNew }: { status: LinkStatus; isNew: boolean }) {
  const labels = text.value;
  const isCollector =
    status.state === "collected" && status.recipient === session.value?.wallet.address;
  const isCancelledLate = status.isOwn && isNew && status.state === "collected";
  const isSuccess =
    (isCollector && isNew) || (status.isOwn && status.state !== "unfunded" && !isCancelledLate);
  const explanations = {
    unfunded: labels.linkUnfunded,
    open: "",
    cancelled: status.isOwn ? labels.linkReturned : labels.linkCancelledBySender,
    collected: isCollector
      ? isNew
        ? labels.linkInBalance
        : labels.linkCollectedEarlier
      : isCancelledLate
        ? labels.linkCancelledTooLate
        : labels.linkCollectedByOther,
  };
  const isLate = status.state === "collected" && !(isCollector && isNew);
  return (
    <Screen title={isLate ? labels.alreadyCollected : labels.linkStates[status.state]}>
      <span class={`badge large ${isSuccess ? "paid" : "failed"}`}>
        {isSuccess ? <Check /> : <X />}
      </span>
      {status.state !== "unfunded" && <p class="figure">{formatAmount(status.amount)}</p>}
      <p class="centered">{explanations[status.state]}</p>
      <a class="button" href="#/">
        {labels.done}
      </a>
    </Screen>
  );
}
