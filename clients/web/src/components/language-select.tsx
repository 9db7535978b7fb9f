import { CATALOGS, language, selectLanguage, text } from "../text/language";

export function LanguageSelect() {
  return (
    <select
      aria-label={text.value.language}
      value={language.value}
      onChange={(event) => selectLanguage(event.currentTarget.value)}
    >
      {Object.entries(CATALOGS).map(([code, catalog]) => (
        <option key={code} value={code} lang={code}>
          {catalog.languageName}
        </option>
      ))}
    </select>
  );
}
