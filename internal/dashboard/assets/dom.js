// Element construction. Every string becomes a text node; nothing here parses markup.

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string} className
 * @param {(Node | string)[]} children
 */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * @param {string} label
 * @param {() => void} onClick
 */
export function createButton(label, onClick) {
  const button = createElement("button", "", label);
  button.addEventListener("click", onClick);
  return button;
}

/** @param {string} id */
export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`index.html has no element with id=${id}`);
  return element;
}

/**
 * Replaces the children of parent only if they differ, which keeps the text selection in unchanged content.
 * @param {Element} parent
 * @param {Node[]} children
 */
export function updateChildren(parent, children) {
  const current = parent.childNodes;
  if (current.length !== children.length || children.some((child, index) => !child.isEqualNode(current.item(index)))) {
    parent.replaceChildren(...children);
  }
}
