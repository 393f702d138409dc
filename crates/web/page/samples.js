// The samples of a saved report: two scatter plots, what was found in words, and a table to search.

const LABELLED_SAMPLES = 12;
const SAMPLES_IN_A_TIP = 5;
const LISTED_SAMPLES = 200;
const SAMPLE_COLUMNS = ['sample', 'depth', 'missing', 'heterozygous', 'foreign_reads', 'x_depth', 'y_depth', 'sex', 'flags'];

const headOf = (column) => capital(column.replace('_', ' '));

// Undoes what keeps a name from being read as a quotation or a formula.
function textOfCell(cell) {
  return (cell.startsWith('"') ? cell.slice(1, -1).replaceAll('""', '"') : cell).replace(/^'(?='*[-=+@])/, '');
}

// The lines of `sluice fetch --sample-stats`, as objects.
function samplesOf(table) {
  const [titles, ...lines] = table.trimEnd().split('\n').map((line) => line.split('\t').map(textOfCell));
  return lines.map((cells) => Object.fromEntries(titles.map((title, at) => [title.toLowerCase(), at && cells[at] === '.' ? null : cells[at]])));
}

function showSamples(table, warnings) {
  const samples = samplesOf(table);
  const flagged = samples.filter(({ flags }) => flags);
  const inPercent = (share) => `${+(100 * share).toFixed(1)}%`;
  $('samples-brief').textContent = `${flagged.length} of ${count(samples.length, 'sample')} flagged${warnings.length ? ', but not all checks could be made' : ''}`;
  scatter('purity', samples, ['depth', 1, (depth) => `${+depth.toFixed(1)}×`], ['foreign_reads', 0.05, inPercent]);
  scatter('sexes', samples, ['heterozygous', 0.1, inPercent], ['x_depth', 1, inPercent]);
  fill('findings', flagged.map(({ sample, flags, findings }) => make('div', make('b', sample), ` (${flags}): ${findings}`)));
  $('sample-search').oninput = () => listSamples(samples);
  listSamples(samples);
}

function listSamples(samples) {
  const sought = $('sample-search').value.trim().toLowerCase();
  const found = samples.filter(({ sample, flags }) => `${sample} ${flags ?? ''}`.toLowerCase().includes(sought));
  const listed = found.slice(0, LISTED_SAMPLES);
  $('sample-count').textContent = `${listed.length < found.length ? `the first ${listed.length} of ` : ''}${count(found.length, 'sample')}`;
  const heads = SAMPLE_COLUMNS.map(headOf);
  fillTable('sample-table', heads, listed.map((sample) => SAMPLE_COLUMNS.map((column) => sample[column] ?? '–')), (at) => listed[at].flags && 'fault');
}

// Each axis is a column, the least value that it spans, and how a value is written.
function scatter(id, samples, ...axes) {
  const shown = samples.filter((sample) => axes.every(([column]) => sample[column] !== null));
  const unplotted = samples.length - shown.length;
  const lacking = axes.map(([column]) => column).filter((column) => samples.some((sample) => sample[column] === null)).map(headOf);
  $(`${id}-gap`).textContent = unplotted ? `(${count(unplotted, 'sample')} only in the table, with no figure under ${lacking.join(' or ')})` : '';
  const [across, up] = axes.map(([column, least, label]) => {
    const most = 1.05 * shown.reduce((so, sample) => Math.max(so, sample[column]), least);
    const step = [1, 2, 5, 10].map((times) => times * 10 ** Math.floor(Math.log10(most / 6))).find((size) => 6 * size >= most);
    const ticks = Array.from({ length: Math.ceil(most / step) + 1 }, (_, nth) => nth * step);
    return { column, label, ticks };
  });
  const plot = new Plot(id, { endS: across.ticks.at(-1), most: up.ticks.at(-1), margin: { left: 48, right: 48, top: 16, bottom: 24 } });
  plot.levels(up.ticks, up.label);
  across.ticks.forEach((tick) => plot.text(across.label(tick), plot.x(tick), plot.bottom + 14, 'center'));
  const points = shown.map((sample) => ({ ...sample, x: plot.x(sample[across.column]), y: plot.y(sample[up.column]) }));
  const flagged = points.filter(({ flags }) => flags);
  points.forEach(({ x, y }) => plot.box('map', x - 2, y - 2, 4, 4, 0.6));
  flagged.forEach(({ x, y }) => plot.box('fault', x - 3, y - 3, 6, 6));
  const labelled = [];
  for (const point of flagged) {
    const isClear = labelled.every(({ x, y }) => Math.abs(x - point.x) > 60 || Math.abs(y - point.y) > 12);
    if (labelled.length < LABELLED_SAMPLES && isClear) labelled.push(point);
  }
  labelled.forEach(({ sample, x, y }) => plot.text(sample, x, y - 10, 'center', 'fault'));
  explain(plot.canvas, (atX, atY) => {
    const distance = ({ x, y }) => Math.hypot(x - atX, y - atY);
    const least = points.reduce((so, point) => Math.min(so, distance(point)), 6);
    // The pointer cannot choose among those within half a pixel.
    const nearest = points.find((point) => distance(point) === least);
    const here = nearest ? points.filter(({ x, y }) => Math.hypot(x - nearest.x, y - nearest.y) < 0.5) : [];
    here.sort((a, b) => !a.flags - !b.flags || distance(a) - distance(b));
    const lines = here.slice(0, SAMPLES_IN_A_TIP).map(({ sample, findings }) => `${sample}\n${findings ?? 'nothing found'}`);
    return [...lines, ...(here.length > lines.length ? [`and ${here.length - lines.length} more`] : [])].join('\n');
  });
}
