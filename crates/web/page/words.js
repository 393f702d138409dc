// Figures as people read them, and elements. Text only ever enters the page as text, never as markup.

const $ = (id) => document.getElementById(id);
const clamp = (value, least, most) => Math.max(least, Math.min(most, value));
const sum = (numbers) => numbers.reduce((all, number) => all + number, 0);
const count = (number, noun) => `${number.toLocaleString('en')} ${noun}${number === 1 ? '' : 's'}`;
const percent = (part) => `${Math.round(100 * part)}%`;
const byName = new Intl.Collator('en', { numeric: true }).compare;
const isOver = (job) => job.state !== 'running' && job.state !== 'queued';
const isStale = () => document.body.classList.contains('stale');
const capital = (line) => line.charAt(0).toUpperCase() + line.slice(1);

function seconds(span) {
  const whole = Math.round(span);
  if (span < 0.1) return `${Math.round(span * 1000)} ms`;
  if (span < 120) return `${span.toFixed(span < 10 ? 2 : 1)} s`;
  if (span < 7200) return `${Math.floor(whole / 60)} min ${whole % 60} s`;
  return `${Math.floor(whole / 3600)} h ${Math.floor(whole / 60) % 60} min`;
}

// An estimate, without digits that it cannot vouch for.
function roughly(span) {
  if (span < 100) return `${Math.ceil(span)} s`;
  return span < 7200 ? `${Math.round(span / 60)} min` : seconds(span);
}

function bytes(size) {
  const power = clamp(Math.floor(Math.log10(size / 0.9995) / 3), 0, 5);
  return `${power ? (size / 1000 ** power).toPrecision(3) : Math.round(size)} ${['B', 'kB', 'MB', 'GB', 'TB', 'PB'][power]}`;
}

function clock(unixMs) {
  const time = new Date(unixMs);
  const day = time.toDateString() === new Date().toDateString() ? {} : { dateStyle: 'medium' };
  return time.toLocaleString('en-GB', { ...day, timeStyle: 'medium' });
}

// `make('p.note', ...children)` is a paragraph of the class `note`.
function make(selector, ...children) {
  const [tag, ...classes] = selector.split('.');
  const element = document.createElement(tag);
  if (classes.length) element.className = classes.join(' ');
  element.append(...children);
  return element;
}

// A bar whose first part is solid, and whose second, if any, is yet to come.
function bar(hue, ...parts) {
  const pieces = parts.map((part) => {
    const piece = make('span');
    piece.style.width = `${100 * clamp(part || 0, 0, 1)}%`;
    return piece;
  });
  return make(`div.bar.${hue}`, ...pieces);
}

// Replaces an element's children only if they differ, which spares a selection or a click in progress.
function fill(id, children) {
  const [element, wanted] = [$(id), children.flat()];
  const same = (child, index) => child.isEqualNode(element.childNodes[index]);
  if (wanted.length === element.childNodes.length && wanted.every(same)) return;
  const focused = element.contains(document.activeElement) && document.activeElement.href;
  element.replaceChildren(...wanted);
  if (focused) wanted.find((child) => child.href === focused)?.focus({ preventScroll: true });
}

const showWarnings = (id, warnings) => fill(id, warnings.map((what) => make('p.notice.warning', `Warning: ${what}`)));
const showProblems = (id, problems) => fill(id, problems.map(({ severity, what }) => make(`p.notice.${severity}`, `${severity}: ${what}`)));

// `classOf(at)` gives the class of a row, if it has one.
function fillTable(id, heads, rows, classOf) {
  const row = (cells, at) => make(classOf(at) ? `tr.${classOf(at)}` : 'tr', ...cells.map((cell) => make('td', cell)));
  fill(id, [make('tr', ...heads.map((head) => make('th', head))), ...rows.map(row)]);
}

// Shows beside the pointer what `describe(x, y, target)` says of the place in `element` that it is over.
function explain(element, describe) {
  element.onpointerleave = () => ($('tip').hidden = true);
  element.onpointermove = ({ offsetX, offsetY, clientX, clientY, target }) => {
    const [tip, text] = [$('tip'), describe(offsetX, offsetY, target)];
    Object.assign(tip, { hidden: !text, textContent: text ?? '' });
    tip.style.left = `${Math.min(clientX + 14, innerWidth - tip.offsetWidth - 8)}px`;
    tip.style.top = `${clientY + 16 + tip.offsetHeight > innerHeight ? clientY - tip.offsetHeight - 8 : clientY + 16}px`;
  };
}
