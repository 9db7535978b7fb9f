import { useSignal } from "@preact/signals";
import { User } from "lucide-preact";
import { parsePaymentRequest } from "tovana";
import { Field, Form, type GetField } from "../components/form";
import { useAction } from "../components/hooks";
import { Item } from "../components/lists";
import { ErrorNotice } from "../components/notices";
import { Screen } from "../components/screen";
import { contacts, findContactName, loadContacts, saveContact } from "../state/contacts";
import { findRoute, replaceRoute } from "../state/router";
import { InputError, parseInput } from "../text/errors";
import { text } from "../text/language";

const MAX_NAME_LENGTH = 60;

/** With `initialAddress`, it edits or adds that contact. */
export function ContactsScreen({ initialAddress }: { initialAddress: string }) {
  const [labels, action, savedCount] = [text.value, useAction(), useSignal(0)];
  const storedName = findContactName(initialAddress);
  const save = async (getField: GetField) => {
    const name = getField("name").trim();
    if (name === "" || name.length > MAX_NAME_LENGTH) throw new InputError("invalidName");
    const { recipient } = parseInput("invalidCode", () =>
      parsePaymentRequest(findRoute(getField("address")) ?? ""),
    );
    // Another tab may have added the address.
    await loadContacts();
    if (recipient !== initialAddress && findContactName(recipient) !== undefined)
      throw new InputError("contactExists");
    await saveContact(recipient, name);
    if (storedName !== undefined && recipient !== initialAddress) await saveContact(initialAddress);
    savedCount.value += 1;
    replaceRoute("/contacts");
  };
  const remove = async () => {
    await saveContact(initialAddress);
    replaceRoute("/contacts");
  };
  return (
    <Screen title={labels.contacts} back={initialAddress ? "/contacts" : "/"}>
      {!initialAddress && (
        <ul>
          {contacts.value.map(({ name, address }) => (
            <Item
              key={address}
              icon={User}
              title={name}
              subtitle={address}
              target={`/contacts/${address}`}
            />
          ))}
        </ul>
      )}
      <h2>{storedName === undefined ? labels.addContact : labels.editContact}</h2>
      <Form key={savedCount.value} submitLabel={labels.save} onSubmit={save}>
        <Field name="name" label={labels.name} defaultValue={storedName} />
        <Field
          name="address"
          kind="code"
          label={labels.address}
          hint={labels.contactAddressHint}
          defaultValue={initialAddress}
        />
      </Form>
      {storedName !== undefined && (
        <button class="secondary" onClick={() => action.run(remove)}>
          {labels.removeContact}
        </button>
      )}
      <ErrorNotice error={action.error} />
    </Screen>
  );
}
