// The charts of a job as a whole.

const PLANNED = { lineWidth: 1.5, dash: [2, 3] };

function momentAt(plot, { moments }, x) {
  const atS = plot.timeAt(x);
  return atS >= 0 && moments.find((moment) => moment.at_s >= atS);
}

function drawProgress(view, endS) {
  const { status: { report }, trace } = view;
  const plot = new Plot('progress', { endS });
  const curve = (part, { moments } = trace) => moments.map((moment) => [moment.at_s, part(moment) || 0]);
  const mapped = (moment) => moment.mapped_bytes / report.input_bytes;
  const shuffled = (moment) => moment.delivered_bytes / shuffleBytes(view.status);
  const safe = (moment) => moment.copied / report.partitions;
  plot.levels([0, 0.5, 1], percent);
  plot.frame(view, true);
  plot.area('map', curve(mapped), 0.08);
  const firstSafe = trace.moments.findIndex((moment) => moment.copied);
  if (firstSafe >= 0) plot.line('reduce', curve(safe).slice(Math.max(firstSafe - 1, 0)));
  plot.line('send', curve(shuffled));
  plot.line('map', curve(mapped));
  if (view.earlier?.moments.length) {
    plot.line('send', curve(shuffled, view.earlier), { lineWidth: 1 });
    plot.line('map', curve(mapped, view.earlier), { lineWidth: 1 });
  }
  if (trace.plan) {
    plot.line('ink', trace.plan.mapped.map(([atS, size]) => [atS, size / report.input_bytes]), { ...PLANNED, lineWidth: 1 });
    const { commit_s: commitS } = trace.plan;
    if (commitS <= endS) plot.line('muted', [[commitS, 0], [commitS, 1]], PLANNED);
    plot.text('planned end', plot.right + 8, plot.top + 5);
    plot.text(seconds(commitS), plot.right + 8, plot.top + 20, 'left', 'ink');
  }
  for (const { at_s: atS } of trace.faults) plot.box('fault', plot.x(atS) - 1, plot.bottom - 9, 2, 9);
  explain(plot.canvas, (x) => {
    const moment = momentAt(plot, trace, x);
    return moment && `${seconds(moment.at_s)}\n${bytes(moment.mapped_bytes)} mapped
      ${bytes(moment.delivered_bytes)} shuffled\n${count(moment.copied, 'part')} on two machines`;
  });
}

// Each step of a wave: the field that says when it ended, its colour, and its name.
const WAVE_STEPS = [
  ['mapped_s', 'map', 'mapped'],
  ['broadcast_s', 'receive', 'broadcast made'],
  ['shuffled_s', 'send', 'shuffled'],
  ['reduced_s', 'reduce', 'reduced'],
  ['copied_s', 'good', 'on two machines'],
];

// One row for each wave. The ends of the blue bars are the front of the mapping. A step under way is paler.
function drawWaves(view, endS) {
  const { waves, elapsed_s: nowS } = view.status.report;
  const plot = new Plot('waves', { endS });
  const rowHeight = plot.height / waves.length;
  plot.frame(view);
  waves.forEach((wave, row) => {
    const top = plot.top + row * rowHeight;
    const isLabelled = row % Math.ceil(13 / rowHeight) === 0;
    if (isLabelled) plot.text(`wave ${row + 1}`, plot.left - 8, top + rowHeight / 2, 'right');
    let fromS = row ? waves[row - 1].mapped_s : view.trace.since_s;
    for (const [step, hue] of WAVE_STEPS) {
      if (fromS === null) break;
      const width = Math.max(plot.x(wave[step] ?? nowS) - plot.x(fromS), 0);
      plot.box(hue, plot.x(fromS), top + 0.1 * rowHeight, width, 0.8 * rowHeight, wave[step] === null ? 0.4 : 0.9);
      fromS = wave[step];
    }
    // The bars go down like stairs, which leaves two corners free.
    const [x, side] = 2 * row < waves.length ? [plot.right - 6, 'right'] : [plot.left + 6, 'left'];
    if (isLabelled) plot.text(view.status.names.waves[row] ?? '', x, top + rowHeight / 2, side, 'ink');
  });
  explain(plot.canvas, (_, y) => {
    const row = Math.floor((y - plot.top) / rowHeight);
    const passed = WAVE_STEPS.filter(([step]) => waves[row]?.[step] != null);
    return waves[row] && [view.status.names.waves[row] ?? `wave ${row + 1}`, ...passed.map(([step, , name]) => `${name} at ${seconds(waves[row][step])}`)].join('\n');
  });
}

// A planner that is always right draws a straight line down to the end.
function drawTimeLeft(view, endS) {
  const { status, trace } = view;
  const wholeS = status.report.elapsed_s + (status.report.remaining_s ?? 0);
  const estimates = trace.moments.filter((moment) => moment.remaining_s !== null);
  const most = Math.min(Math.max(wholeS, ...estimates.map((moment) => moment.remaining_s)), 2 * wholeS);
  const plot = new Plot('left', { endS, most, margin: { ...WIDE, left: 44, right: 14 } });
  const step = TIME_STEPS.find((step) => step * 4 > most) ?? most;
  plot.levels([0, step, 2 * step, 3 * step].filter((level) => level <= most), (level) => (step < 60 ? `${+level.toFixed(2)} s` : roughly(level)));
  plot.frame(view);
  plot.line('muted', [[0, wholeS], [wholeS, 0]], PLANNED);
  plot.line('ink', estimates.map((moment) => [moment.at_s, moment.remaining_s]), { lineWidth: 1.5 });
  $('left-truth').textContent = isOver(status) ? 'true' : 'as seen now';
  explain(plot.canvas, (x) => {
    const moment = momentAt(plot, trace, x);
    return moment?.remaining_s && `${seconds(moment.at_s)}\nexpected the end at ${seconds(moment.at_s + moment.remaining_s)}`;
  });
}

function drawSlots(view, endS) {
  const { status, trace } = view;
  const most = Math.max(trace.slots, ...trace.moments.map((moment) => moment.busy_slots));
  const plot = new Plot('slots', { endS, most });
  const edge = (bucket) => Math.min(bucket * trace.bucket_s, status.report.elapsed_s);
  plot.levels([0, trace.slots], (level) => (level ? count(level, 'slot') : '0'));
  plot.frame(view);
  for (const [hue, layers] of [['reduce', 3], ['receive', 2], ['send', 1]]) {
    const steps = trace.carried.flatMap((all, bucket) => [bucket, bucket + 1].map((at) => [edge(at), sum(all.slice(0, layers))]));
    plot.area('card', steps, 1);
    plot.area(hue, steps, 0.6);
  }
  plot.line('ink', trace.moments.map((moment) => [moment.at_s, moment.busy_slots]), { lineWidth: 0.75 });
  const carriedS = sum(trace.carried.map((all, bucket) => sum(all) * (edge(bucket + 1) - edge(bucket))));
  plot.text('filled', plot.right + 8, plot.top + 5);
  plot.text(percent(carriedS / trace.slots / (status.report.elapsed_s - trace.since_s) || 0), plot.right + 8, plot.top + 20, 'left', 'ink');
  explain(plot.canvas, (x) => {
    const [moment, carried] = [momentAt(plot, trace, x), trace.carried[Math.floor(plot.timeAt(x) / trace.bucket_s)]];
    return moment && carried && `${seconds(moment.at_s)}\n${moment.busy_slots.toFixed(1)} of ${count(trace.slots, 'slot')} held
      this job's bytes would fill ${sum(carried).toFixed(1)}`;
  });
}

// Cells are shaded against the size that the largest will have in the end, so the matrix darkens as it fills.
function drawMatrix({ status, trace: { matrix } }) {
  const plot = new Plot('matrix', { margin: { left: 0, right: 0, top: 2, bottom: 22 } });
  const [rows, columns] = [matrix.mappers, matrix.reducers].map((lines) => {
    const order = lines.map((names, index) => ({ names, index }));
    return lines[0]?.length === 1 ? order.sort((a, b) => byName(a.names[0], b.names[0])) : order;
  });
  if (!rows.length) return plot.text('Nothing has crossed the switch.', plot.width / 2, plot.height / 2, 'center');
  const cell = (column, row) => matrix.bytes[rows[row].index][columns[column].index];
  const sizes = matrix.bytes.flat().filter(Boolean).sort((a, b) => a - b);
  const done = clamp(status.report.delivered_bytes / shuffleBytes(status) || 1, 0.05, 1);
  const fullest = sizes[Math.floor(0.98 * sizes.length)] / done;
  const [empty, hue] = [channels('page'), channels('send')];
  const shade = (size) => (size ? 0.1 + 0.9 * Math.min(size / fullest, 1) : 0);
  plot.cells(columns.length, rows.length, (column, row) => tint([...empty], hue, shade(cell(column, row))));
  if (Math.max(rows.length, columns.length) <= 32) {
    rows.forEach((_, row) => plot.box('card', 0, Math.round(plot.top + (row * plot.height) / rows.length), plot.width, 1));
    columns.forEach((_, at) => plot.box('card', Math.round((at * plot.width) / columns.length), plot.top, 1, plot.height));
  }
  const workers = (lines, noun) => count(sum(lines.map((line) => line.names.length)), noun);
  plot.text(`${workers(rows, 'mapper')} down, ${workers(columns, 'reducer')} across`, 0, plot.bottom + 14);
  plot.text(bytes(sum(sizes)), plot.right, plot.bottom + 14, 'right', 'ink');
  explain(plot.canvas, (x, y) => {
    const [column, row] = [Math.floor((x / plot.width) * columns.length), Math.floor(((y - plot.top) / plot.height) * rows.length)];
    const who = ({ names }) => (names.length > 1 ? `${names[0]} and ${names.length - 1} more` : names[0]);
    return rows[row] && columns[column] && `${bytes(cell(column, row))}\nfrom ${who(rows[row])}\nto ${who(columns[column])}`;
  });
}
