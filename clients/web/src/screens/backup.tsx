import { BackupSteps } from "../components/words";
import { replaceRoute } from "../state/router";
import { getSession, updateSecrets } from "../state/session";
import { text } from "../text/language";

export function BackupScreen() {
  const finishBackup = async () => {
    await updateSecrets({ isBackedUp: true });
    replaceRoute("/");
  };
  return (
    <BackupSteps
      title={text.value.backup}
      introduction={<p>{text.value.backupIntroduction}</p>}
      mnemonic={getSession().secrets.mnemonic}
      onVerified={finishBackup}
    />
  );
}
