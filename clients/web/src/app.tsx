import { useErrorBoundary } from "preact/hooks";
import { ErrorNotice } from "./components/notices";
import { Screen } from "./components/screen";
import { BackupScreen } from "./screens/backup";
import { ContactsScreen } from "./screens/contacts";
import { DepositScreen } from "./screens/deposit";
import { EntryScreen, HistoryScreen } from "./screens/history";
import { HomeScreen } from "./screens/home";
import { LinkScreen } from "./screens/link";
import { LinksScreen, NewLinkScreen } from "./screens/links";
import { MoveScreen, NewKeyScreen } from "./screens/move";
import { PaymentScreen } from "./screens/payment";
import { RequestScreen } from "./screens/request";
import { ScanScreen } from "./screens/scan";
import { PayRequestScreen, SendScreen } from "./screens/send";
import { SettingsScreen } from "./screens/settings";
import { CreateScreen, RestoreScreen, UnlockScreen, WelcomeScreen } from "./screens/start";
import { WithdrawScreen } from "./screens/withdraw";
import { hasKeystore } from "./state/keystore";
import { startError } from "./state/network";
import { isLink, isRequest, route } from "./state/router";
import { getSession, session } from "./state/session";
import { text } from "./text/language";

export function App() {
  const [renderError] = useErrorBoundary() as [unknown, unknown];
  const error = startError.value ?? renderError;
  if (error !== undefined) {
    return (
      <Screen title={text.value.cannotStart} back={false}>
        <ErrorNotice error={error} />
        <button onClick={() => location.reload()}>{text.value.tryAgain}</button>
      </Screen>
    );
  }
  if (hasKeystore.value === undefined) return null;
  // The key discards the last screen's state.
  return session.value ? (
    <WalletScreens key={`${session.value.wallet.address} ${route.value}`} />
  ) : (
    <StartScreens key={route.value} />
  );
}

function StartScreens() {
  if (route.value === "/restore") return <RestoreScreen />;
  if (hasKeystore.value) return <UnlockScreen />;
  if (isLink(route.value)) return <LinkScreen link={route.value} />;
  return route.value === "/create" ? <CreateScreen /> : <WelcomeScreen />;
}

function WalletScreens() {
  const exit = getSession().payments.findLinkExit(route.value);
  if (exit) return <PaymentScreen paymentKey={exit.key} />;
  if (isLink(route.value)) return <LinkScreen link={route.value} />;
  if (isRequest(route.value)) return <PayRequestScreen uri={route.value} />;
  const [, name, parameter = ""] = route.value.split("/");
  switch (name) {
    case "backup":
      return <BackupScreen />;
    case "base-payment":
      return <WithdrawScreen kind="base_payment" />;
    case "contacts":
      return <ContactsScreen initialAddress={parameter} />;
    case "deposit":
      return <DepositScreen />;
    case "entry":
      return <EntryScreen cursor={parameter} />;
    case "exit":
      return <WithdrawScreen kind="exit" />;
    case "history":
      return <HistoryScreen />;
    case "links":
      return <LinksScreen />;
    case "move":
      return <MoveScreen />;
    case "new-key":
      return <NewKeyScreen />;
    case "new-link":
      return <NewLinkScreen />;
    case "payment":
      return <PaymentScreen paymentKey={parameter} />;
    case "request":
      return <RequestScreen />;
    case "scan":
      return <ScanScreen />;
    case "send":
      return <SendScreen initialRecipient={parameter} />;
    case "settings":
      return <SettingsScreen />;
    case "withdraw":
      return <WithdrawScreen kind="withdrawal" />;
    default:
      return <HomeScreen />;
  }
}
