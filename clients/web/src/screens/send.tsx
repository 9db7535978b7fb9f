import { Link, ScanLine, User, UserPlus } from "lucide-preact";
import { useMemo } from "preact/hooks";
import { parsePaymentRequest, type PaymentRequest, type Request } from "tovana";
import {
  AmountField,
  Field,
  Form,
  type GetField,
  getReference,
  ReferenceField,
} from "../components/form";
import { useQuery } from "../components/hooks";
import { Details, Item } from "../components/lists";
import { ErrorNotice, Spinner } from "../components/notices";
import { PaymentForm, prepareReview, ReviewScreen } from "../components/review";
import { Screen } from "../components/screen";
import { contacts, findContactName } from "../state/contacts";
import { findRoute } from "../state/router";
import { getSession } from "../state/session";
import { InputError } from "../text/errors";
import { formatAmount, parseAmount } from "../text/format";
import { text } from "../text/language";

export function SendScreen({ initialRecipient }: { initialRecipient: string }) {
  const labels = text.value;
  if (initialRecipient) return <PayRequestScreen uri={initialRecipient} />;
  return (
    <Screen title={labels.sendMoney}>
      <ul>
        {contacts.value.map(({ name, address }) => (
          <Item key={address} icon={User} title={name} target={`/send/${address}`} />
        ))}
        <Item
          icon={Link}
          title={labels.sendLink}
          subtitle={labels.sendLinkHint}
          target="/new-link"
        />
        <Item icon={ScanLine} title={labels.scanCode} target="/scan" />
        <Item icon={UserPlus} title={labels.addContact} target="/contacts" />
      </ul>
      <CodeForm />
    </Screen>
  );
}

/** Opens a pasted address, request or link. */
export function CodeForm() {
  const open = (getField: GetField) => {
    const next = findRoute(getField("code"));
    if (next === undefined) throw new InputError("invalidCode");
    location.hash = next;
  };
  return (
    <Form submitLabel={text.value.continue} onSubmit={open}>
      <Field name="code" kind="code" label={text.value.pasteCode} />
    </Form>
  );
}

/** `uri` is a payment request, or an address alone. */
export function PayRequestScreen({ uri }: { uri: string }) {
  const request = useMemo(() => findRequest(uri), [uri]);
  const labels = text.value;
  if (!request)
    return (
      <Screen title={labels.sendMoney}>
        <ErrorNotice error={new InputError("invalidCode")} />
      </Screen>
    );
  if (request.amount !== null) return <FixedRequestScreen uri={uri} />;
  const { recipient, reference } = request;
  const isAddress = !request.uri.includes("?");
  const buildRequest = (getField: GetField): Request => {
    const amount = parseAmount(getField("amount"));
    if (!isAddress) return { kind: "request", request: uri, amount };
    return {
      kind: "transfer",
      rows: [{ payee: recipient, amount, reference: getReference(getField) }],
    };
  };
  return (
    <PaymentForm title={labels.sendMoney} buildRequest={buildRequest}>
      <Details
        rows={[
          [labels.to, findContactName(recipient) ?? recipient],
          [labels.note, reference],
        ]}
      />
      <AmountField hint={formatAvailable()} />
      {isAddress && <ReferenceField />}
    </PaymentForm>
  );
}

export function formatAvailable(): string | undefined {
  const balance = getSession().account.proved.value?.balance;
  return balance === undefined ? undefined : text.value.available(formatAmount(balance));
}

function FixedRequestScreen({ uri }: { uri: string }) {
  const { value: review, error } = useQuery(() => prepareReview({ kind: "request", request: uri }));
  if (review) return <ReviewScreen review={review} />;
  return (
    <Screen title={text.value.sendMoney}>
      {error === undefined ? <Spinner /> : <ErrorNotice error={error} />}
    </Screen>
  );
}

function findRequest(uri: string): PaymentRequest | undefined {
  try {
    return parsePaymentRequest(uri);
  } catch {
    return undefined;
  }
}
