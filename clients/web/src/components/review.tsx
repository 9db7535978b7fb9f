/** The two steps of every payment: its form, and the review of its fee. */

import { useSignal } from "@preact/signals";
import type { ComponentChildren } from "preact";
import { type Plan, type Request, type StoredOperation, TovanaError } from "tovana";
import { findContactName } from "../state/contacts";
import { hasEqualTerms } from "../state/payments";
import { replaceRoute } from "../state/router";
import { getSession } from "../state/session";
import { formatAmount, formatTime } from "../text/format";
import { text } from "../text/language";
import { Form, type GetField } from "./form";
import { useAction } from "./hooks";
import { Details } from "./lists";
import { ErrorNotice, Notice } from "./notices";
import { Screen } from "./screen";

const REPEAT_WARNING_MS = 24 * 3_600_000;

export interface Review {
  request: Request;
  plan: Plan;
  /** The stored payments at the time of the review. */
  reviewed: StoredOperation[];
}

interface PaymentFormProps {
  title: string;
  buildRequest: (getField: GetField) => Request;
  children: ComponentChildren;
  /** Shown above and below the form. */
  header?: ComponentChildren;
  footer?: ComponentChildren;
}

export function PaymentForm({ title, buildRequest, children, header, footer }: PaymentFormProps) {
  const review = useSignal<Review | undefined>(undefined);
  const submit = async (getField: GetField) =>
    (review.value = await prepareReview(buildRequest(getField)));
  return (
    <>
      {/* The form stays mounted, so that it keeps its input when the user goes back. */}
      <div hidden={!!review.value}>
        <Screen title={title}>
          {header}
          <Form submitLabel={text.value.continue} onSubmit={submit}>
            {children}
          </Form>
          {footer}
        </Screen>
      </div>
      {review.value && (
        <ReviewScreen review={review.value} back={() => (review.value = undefined)} />
      )}
    </>
  );
}

/** Returns `undefined` after it has opened an earlier payment, which the request would repeat. */
export async function prepareReview(request: Request): Promise<Review | undefined> {
  const { wallet, payments } = getSession();
  const reviewed = await payments.listRecent();
  try {
    const plan = await wallet.prepareOperation(request);
    const key = plan.idempotencyKey;
    if (key !== undefined && (await payments.openPayment(key, true)))
      replaceRoute(`/payment/${key}`);
    else if (plan.quote.dueCount > 0) return { request, plan, reviewed };
    // Another device has ended it, so the execution only reads the outcome.
    else replaceRoute(`/payment/${await payments.startPayment(plan, reviewed)}`);
  } catch (error) {
    if (!(error instanceof TovanaError && error.earlierKey)) throw error;
    await payments.openPayment(error.earlierKey, true);
    replaceRoute(`/payment/${error.earlierKey}`);
  }
  return undefined;
}

export function ReviewScreen({ review, back }: { review: Review; back?: () => void }) {
  const { wallet, payments } = getSession();
  const [action, current] = [useAction(), useSignal(review)];
  const { request, plan, reviewed } = current.value;
  const [{ quote }, labels] = [plan, text.value];
  const row = request.kind === "link" || request.kind === "deposit" ? undefined : plan.rows[0];
  const equal = reviewed.find(
    (it) =>
      hasEqualTerms(it, plan) && (!it.isFinished || Date.now() - it.createdMs < REPEAT_WARNING_MS),
  );
  const confirm = async () =>
    replaceRoute(`/payment/${await payments.startPayment(plan, reviewed)}`);
  // A plan executes once, and the fee may have changed, so the user reviews a new one.
  const prepareAgain = async () =>
    (current.value = (await prepareReview(request)) ?? current.value);
  const isFailed = action.error !== undefined;
  return (
    <Screen title={labels.review} back={back}>
      <p class="figure">{formatAmount(quote.amount)}</p>
      <Details
        rows={[
          [
            labels.to,
            row &&
              (row.payee === wallet.baseAddress
                ? labels.ownBaseAddress
                : findContactName(row.payee)),
          ],
          [labels.address, row?.payee],
          [labels.note, row?.reference],
          [labels.fee, formatAmount(quote.total - quote.amount)],
          [
            labels.maxFee,
            quote.maxFee !== null && formatAmount(quote.maxFee + (quote.mergeFee ?? 0n)),
          ],
          [labels.total, formatAmount(quote.total)],
        ]}
      />
      {row && quote.newAccountCount > 0 && <p class="muted">{labels.newAccountHint}</p>}
      {equal && <Notice>{labels.equalPayment(formatTime(equal.createdMs))}</Notice>}
      <ErrorNotice error={action.error}>
        {quote.mergeFee === null
          ? labels.nothingSent
          : labels.depositNotSent(formatAmount(quote.mergeFee))}
      </ErrorNotice>
      <button
        aria-busy={action.isBusy}
        onClick={() => action.run(isFailed ? prepareAgain : confirm)}
      >
        {isFailed ? labels.tryAgain : labels.confirm[request.kind]}
      </button>
    </Screen>
  );
}
