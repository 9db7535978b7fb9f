import { KeyRound, LifeBuoy, Lock, ShieldCheck, Users } from "lucide-preact";
import { LanguageSelect } from "../components/language-select";
import { Details, Item } from "../components/lists";
import { Screen } from "../components/screen";
import { getSession, lockWallet } from "../state/session";
import { text } from "../text/language";

export function SettingsScreen() {
  const { wallet, secrets } = getSession();
  const labels = text.value;
  return (
    <Screen title={labels.settings} action={<LanguageSelect />}>
      <ul>
        <Item icon={Users} title={labels.contacts} target="/contacts" />
        <Item
          icon={ShieldCheck}
          title={labels.backup}
          subtitle={secrets.isBackedUp ? labels.backedUp : labels.backupReminder}
          target="/backup"
        />
        <Item
          icon={KeyRound}
          title={labels.newKey}
          subtitle={labels.newKeyHint}
          target="/new-key"
        />
        <Item icon={LifeBuoy} title={labels.exit} subtitle={labels.exitHint} target="/exit" />
        <Item icon={Lock} title={labels.lock} target={lockWallet} />
      </ul>
      <Details
        rows={[
          [labels.ownAddress, wallet.address],
          [labels.network, wallet.client.networkId.slice(0, 16)],
        ]}
      />
    </Screen>
  );
}
