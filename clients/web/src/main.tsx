import { render } from "preact";
import { App } from "./app";
import { startApplication } from "./state/session";
import "./style.css";

render(<App />, document.body);
void startApplication().then(async () => {
  if ("serviceWorker" in navigator) await navigator.serviceWorker.register("sw.js");
});
