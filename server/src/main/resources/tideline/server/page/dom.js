// Records and peers' names come from anywhere in the fleet, so the page never parses a string as HTML.
// Everything it shows is built here, from text nodes.

export const byId = (id) => document.getElementById(id);

export function element(name, properties, ...children) {
  const node = Object.assign(document.createElement(name), properties);
  node.append(...children.filter((child) => child != null));
  return node;
}
