// The form for a new defect.

import { byId, explain, make } from "./dom.js";
import { isPicture, NOT_A_PICTURE, SEVERITIES } from "./line.js";

const dialog = byId("new-defect");
const form = dialog.querySelector("form");
const { title, km, severity, photo } = form.elements;

let id;
let isSaving = false;

/** The form stays open until the tablet has stored both the defect and its photo. */
export function takeReports(line, onSaved) {
  byId("log").onclick = () => {
    id = line.newId();
    form.reset();
    photo.setCustomValidity("");
    byId("form-problem").textContent = "";
    dialog.showModal();
  };
  form.onsubmit = async (event) => {
    event.preventDefault();
    setSaving(true);
    try {
      await save(line);
      dialog.close();
      onSaved(id);
    } catch (error) {
      byId("form-problem").textContent = explain(error);
    } finally {
      setSaving(false);
    }
  };
}

/** The defect comes first, since it must be known even without its photo. Saving again replaces it. */
async function save(line) {
  const [file] = photo.files;
  await line.log(id, title.value.trim(), km.valueAsNumber, Number(severity.value), file !== undefined);
  if (!file) return;
  await line.attach(id, file).catch((error) => {
    throw new Error(`The defect is saved, but its photo is not. ${explain(error)}`);
  });
}

function setSaving(value) {
  isSaving = value;
  for (const each of form.querySelectorAll("button")) each.disabled = value;
}

severity.append(
  ...Object.entries(SEVERITIES).map(([value, name]) =>
    make("option", { value, defaultSelected: value === "3" }, `${value} · ${name}`),
  ),
);
photo.onchange = () => photo.setCustomValidity([...photo.files].every(isPicture) ? "" : NOT_A_PICTURE);
for (const [target, type] of [
  [dialog, "cancel"],
  [window, "beforeunload"],
])
  target.addEventListener(type, (event) => isSaving && event.preventDefault());
