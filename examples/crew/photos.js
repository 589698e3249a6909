// A defect's photos. Each has a field of its own, so two crews who are out of touch can both add one.

const PREFIX = "photo:";

/** A photo that is sent again after a failure goes to the same field. */
const fields = new WeakMap();

export function fieldFor(photo) {
  if (!fields.has(photo)) fields.set(photo, PREFIX + crypto.getRandomValues(new Uint32Array(2)).join("-"));
  return fields.get(photo);
}

/** The cards are drawn again whenever any defect changes, and a photo that is open stays so. */
const opened = new Map();

/** A button for each photo. Only a press fetches it, so the radio carries no photo that nobody wants. */
export const photosOf = (record, urlOfPhoto) =>
  Object.entries(record.body)
    .filter(([field, value]) => field.startsWith(PREFIX) && value?.$file)
    .map(([field]) => {
      const file = JSON.stringify([record.id, field]);
      return opened.get(file) ?? buttonFor(file, () => urlOfPhoto(record.id, field));
    });

function buttonFor(file, url) {
  const button = Object.assign(document.createElement("button"), { className: "photo", textContent: "Show photo" });
  button.onclick = async () => {
    button.textContent = "Fetching the photo…";
    try {
      const image = Object.assign(new Image(), { alt: "Photo of the defect", src: await url() });
      await image.decode();
      opened.set(file, image);
      button.replaceWith(image);
    } catch {
      button.textContent = "The photo cannot be shown yet. Try again";
    }
  };
  opened.set(file, button);
  return button;
}
