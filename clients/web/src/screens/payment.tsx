/** The progress and the outcome of one payment. */

import { useSignal } from "@preact/signals";
import { Check, X } from "lucide-preact";
import { useEffect } from "preact/hooks";
import { formatLinkUrl, type Progress, type StoredRow } from "tovana";
import { useQuery } from "../components/hooks";
import { Details } from "../components/lists";
import { ErrorNotice, Notice, Spinner } from "../components/notices";
import { Screen } from "../components/screen";
import { SharedCode } from "../components/sharing";
import { formatParty } from "../state/contacts";
import { network } from "../state/network";
import { sumAmounts, type TrackedPayment } from "../state/payments";
import { getWalletUrl, replaceRoute } from "../state/router";
import { getSession, storeLinkExit } from "../state/session";
import { getErrorCode, InputError } from "../text/errors";
import { formatAmount } from "../text/format";
import { text } from "../text/language";
import { ReceiptButton } from "./history";
import { OpenLinksNotice } from "./open-links";

/** The index of the step that each event or stored state begins. */
const STEP_INDEXES: Partial<Record<Progress["event"] | StoredRow["state"], number>> = {
  signed: 1,
  broadcast: 1,
  acknowledged: 2,
  debited: 2,
  posted: 2,
  paid: 3,
  confirmed: 3,
};

export function PaymentScreen({ paymentKey }: { paymentKey: string }) {
  const { payments } = getSession();
  const isStored = useQuery(() => payments.openPayment(paymentKey)).value;
  const payment = payments.findPayment(paymentKey);
  const isFinished = !!payment?.result;
  useEffect(() => {
    // A payment that ends in a hidden tab stays on the home screen until the user has seen it.
    const markAsSeen = () => {
      if (!isFinished || document.hidden) return;
      void payments.markAsSeen(paymentKey);
      if (payment.exitingLink !== undefined) void storeLinkExit(payment.exitingLink);
    };
    markAsSeen();
    document.addEventListener("visibilitychange", markAsSeen);
    return () => document.removeEventListener("visibilitychange", markAsSeen);
  }, [isFinished]);
  const labels = text.value;
  if (!payment) {
    return (
      <Screen title={labels.entryDetails}>
        {isStored === false ? (
          <ErrorNotice error={new InputError("unknownPayment")} />
        ) : (
          <Spinner />
        )}
      </Screen>
    );
  }
  const { title, amount, status, isLink } = describePayment(payment);
  const { result, kind } = payment;
  const row = result?.rows[0];
  return (
    <Screen title={status}>
      {payment.isRepeated && <Notice>{labels.repeatedPayment}</Notice>}
      {payment.isCancelling && result?.state === "paid" && (
        <Notice>{labels.cancelledTooLate}</Notice>
      )}
      {result && !result.link && (
        <span class={`badge large ${result.state}`}>
          {result.state === "paid" ? <Check /> : <X />}
        </span>
      )}
      <p class="figure">{amount}</p>
      <p class="centered">
        <bdi>{title}</bdi>
      </p>
      {result ? (
        <>
          <ErrorNotice error={result.error ?? undefined} />
          {result.link && (
            <>
              <p class="muted">{labels.linkWarning}</p>
              <SharedCode code={formatLinkUrl(result.link, getWalletUrl())} />
            </>
          )}
          {!isLink && (
            <Details
              rows={[
                [labels.note, row?.reference],
                [labels.transaction, row?.txid],
              ]}
            />
          )}
          {kind === "exit" && <OpenLinksNotice />}
          <a class="button" href="#/">
            {labels.done}
          </a>
          {row?.operationId && !isLink && <ReceiptButton operationId={row.operationId} />}
        </>
      ) : (
        <>
          {kind === "transfer" ? (
            payment.isRunning && <Spinner label={labels.waitingForNetwork} />
          ) : (
            <Steps payment={payment} />
          )}
          <OpenActions payment={payment} />
        </>
      )}
    </Screen>
  );
}

export function describePayment(payment: TrackedPayment) {
  const { kind, rows, result, linkAmount } = payment;
  const labels = text.value;
  const isLink = linkAmount !== null;
  let status = payment.isCancelling ? labels.cancelling : labels.inProgress;
  if (result)
    status = result.state === "failed" ? labels.notPaid : labels.paid[isLink ? "link" : kind];
  else if (!payment.isRunning) status = labels.needsAttention;
  const title = isLink
    ? labels.link
    : kind === "transfer"
      ? labels.toParty(formatParty(rows[0]?.payee ?? ""))
      : labels.paymentKinds[kind];
  return { title, amount: formatAmount(linkAmount ?? sumAmounts(payment)), status, isLink };
}

function Steps({ payment: { key, kind, events } }: { payment: TrackedPayment }) {
  const labels = text.value;
  // A resumed payment does not repeat the events of the steps that it has passed.
  const readStoredState = async () => {
    const stored = await getSession().wallet.listUnfinishedOperations();
    return stored.find((it) => it.idempotencyKey === key)?.rows[0]?.state ?? "stored";
  };
  const storedState = useQuery(readStoredState, () => true).value;
  const hasEvent = (name: Progress["event"]) => events.some((it) => it.event === name);
  const isExit = kind === "exit" || hasEvent("escalating");
  const isWithdrawal = kind === "exit" || kind === "withdrawal";
  const confirmed = events.findLast((it) => "confirmationCount" in it);
  const steps = [
    labels.steps.preparing,
    isWithdrawal && !isExit ? labels.steps.submitting : labels.steps.posting,
    isWithdrawal && labels.steps.waitingForPayout,
    labels.steps.confirming(
      confirmed?.confirmationCount ?? 0,
      network.value?.confirmationCount ?? 0,
    ),
  ];
  const passed = [storedState ?? "stored", ...events.map((it) => it.event)];
  const current = storedState && Math.max(...passed.map((name) => STEP_INDEXES[name] ?? 0));
  return (
    <>
      <ol class="steps" aria-live="polite">
        {steps.map(
          (step, index) =>
            step && (
              <li
                key={index}
                class={index < (current ?? 0) ? "finished" : ""}
                aria-current={index === current && "step"}
              >
                {step}
              </li>
            ),
        )}
      </ol>
      {hasEvent("escalating") && kind !== "exit" && <Notice>{labels.escalated}</Notice>}
      {hasEvent("fee_limited") && <Notice>{labels.feeLimited}</Notice>}
      <p class="muted">{isExit ? labels.exitDuration : labels.keepOpen}</p>
    </>
  );
}

function OpenActions({
  payment: { key, kind, error, isRunning, isCancelling, exitingLink },
}: {
  payment: TrackedPayment;
}) {
  const { payments } = getSession();
  const [labels, isConfirming] = [text.value, useSignal(false)];
  if (error === undefined) return null;
  const forgetLinkExit = async (link: string) => {
    await storeLinkExit(link);
    payments.forgetPayment(key);
    replaceRoute("/");
  };
  const cancelHint =
    kind === "deposit" || kind === "base_payment"
      ? labels.cancelBaseHint
      : labels.cancelHint(formatAmount(network.value?.maxCancellationFee ?? 0n));
  const lacksCancellationFee =
    isCancelling && kind === "transfer" && getErrorCode(error) === "insufficient_balance";
  return (
    <>
      {lacksCancellationFee ? (
        <Notice>
          {labels.cancellationNeedsFee(formatAmount(network.value?.maxCancellationFee ?? 0n))}
        </Notice>
      ) : (
        <ErrorNotice error={error}>
          {isRunning ? labels.stillOpenRetrying : labels.stillOpen}
        </ErrorNotice>
      )}
      {!isRunning && <button onClick={() => payments.retryPayment(key)}>{labels.tryAgain}</button>}
      {!isRunning && exitingLink !== undefined && (
        // Another holder may have emptied the link. Opening it again can repeat the exit.
        <button class="secondary" onClick={() => void forgetLinkExit(exitingLink)}>
          {labels.stopFollowing}
        </button>
      )}
      {kind === "withdrawal" && (
        <button class="secondary" onClick={() => payments.retryPayment(key, true)}>
          {labels.exit}
        </button>
      )}
      {isConfirming.value && !isCancelling && <Notice>{cancelHint}</Notice>}
      {!isCancelling && exitingLink === undefined && (
        <button
          class="secondary"
          onClick={() =>
            isConfirming.value ? payments.cancelPayment(key) : (isConfirming.value = true)
          }
        >
          {isConfirming.value ? labels.confirmCancel : labels.cancelPayment}
        </button>
      )}
    </>
  );
}
