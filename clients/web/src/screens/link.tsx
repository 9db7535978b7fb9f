/** One payment link, as its sender, its collector or an agent sees it. It needs no wallet. */

import { useSignal } from "@preact/signals";
import { Check, X } from "lucide-preact";
import { useEffect, useMemo, useRef } from "preact/hooks";
import { formatLinkUrl, type LinkResult, type LinkStatus, parseLink, TovanaError } from "tovana";
import { useAction, useQuery } from "../components/hooks";
import { LanguageSelect } from "../components/language-select";
import { ErrorNotice, Notice, Spinner } from "../components/notices";
import { Screen } from "../components/screen";
import { SharedCode } from "../components/sharing";
import { collectLink } from "../state/collection";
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
  /** The end of the link, as a call of this screen has found it. */
  const result = useSignal<{ status: LinkStatus; isNew?: boolean } | undefined>(undefined);
  const hasTriedToCancel = useSignal(false);
  const unmounting = useMemo(() => new AbortController(), []);
  useEffect(() => () => unmounting.abort(), []);
  const readLink = async (signal: AbortSignal) => {
    const client = await connectClient();
    parseInput("invalidCode", () => parseLink(link));
    return (wallet ?? client).readLink(link, { signal });
  };
  const query = useQuery(readLink, canChange);
  const status = result.value?.status ?? query.value;
  const showFailure = (error: unknown) => {
    if (!(error instanceof TovanaError && error.link) || canChange(error.link)) throw error;
    result.value = { status: error.link };
  };
  const showCollection = ({ status, isRepeat }: LinkResult) =>
    (result.value = { status, isNew: !isRepeat });
  const startCollection = () =>
    action.run(() => collectLink(link, unmounting.signal, showCollection).catch(showFailure));
  const cancelLink = async () => {
    const { wallet, account } = getSession();
    hasTriedToCancel.value = true;
    await wallet.cancelLink(link).then(({ status }) => (result.value = { status }), showFailure);
    account.requestRefresh();
  };
  // Only this phone's store knows whether it has made the collection, and has yet to show it.
  const isUnchecked = !result.value && !!wallet && status?.recipient === wallet.address;
  const hasChecked = useRef(false);
  useEffect(() => {
    if (!isUnchecked || action.isBusy || hasChecked.current) return;
    hasChecked.current = true;
    startCollection();
  }, [isUnchecked, action.isBusy]);
  const showSummary = () => (view.value = "summary");

  if (result.value)
    return <EndedLinkScreen {...result.value} hasTriedToCancel={hasTriedToCancel.value} />;
  if (isUnchecked) {
    return (
      <Screen title={labels.link}>
        <ErrorNotice error={action.error} />
        {action.error === undefined ? (
          <Spinner />
        ) : (
          <button onClick={startCollection}>{labels.tryAgain}</button>
        )}
      </Screen>
    );
  }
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
    return <EndedLinkScreen status={status} hasTriedToCancel={hasTriedToCancel.value} />;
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
        <button class="plain" aria-busy={action.isBusy} onClick={() => action.run(cancelLink)}>
          {labels.cancelLink}
        </button>
        <p class="muted centered">{labels.cancelLinkHint}</p>
        {exitOffer}
      </Screen>
    );
  }
  const collect = () => (wallet ? startCollection() : (view.value = "create"));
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
function EndedLinkScreen({
  status,
  isNew = false,
  hasTriedToCancel,
}: {
  status: LinkStatus;
  isNew?: boolean;
  hasTriedToCancel: boolean;
}) {
  const labels = text.value;
  const isCollector =
    status.state === "collected" && status.recipient === session.value?.wallet.address;
  const isCancelledLate = hasTriedToCancel && status.state === "collected";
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
