import { computed, effect, signal } from "@preact/signals";
import { english } from "./english";
import { spanish } from "./spanish";

const STORAGE_NAME = "language";

export const CATALOGS = { en: english, es: spanish };
export type Language = keyof typeof CATALOGS;

const preferences = [localStorage.getItem(STORAGE_NAME) ?? "", ...navigator.languages];

export const language = signal(preferences.map(getLanguageCode).find(isLanguage) ?? "en");
export const text = computed(() => CATALOGS[language.value]);
/** The region decides the decimal separator, which differs between Mexico and Spain. */
export const locale = computed(
  () =>
    navigator.languages.find((tag) => getLanguageCode(tag) === language.value) ?? language.value,
);

effect(() => {
  document.documentElement.lang = language.value;
});

export function selectLanguage(code: string): void {
  if (!isLanguage(code)) return;
  localStorage.setItem(STORAGE_NAME, code);
  language.value = code;
}

function getLanguageCode(tag: string): string {
  return tag.split("-")[0] ?? "";
}

function isLanguage(code: string): code is Language {
  return Object.hasOwn(CATALOGS, code);
}
