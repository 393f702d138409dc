// One job: when it ends and why not sooner, and then the evidence.

const shuffleBytes = ({ report }) => Math.max(report.flushed_bytes, report.shuffle_bytes);

function showJob(view) {
  const { status, verdict, time, trace } = view;
  // A hidden page stops asking, so its title must not keep an estimate.
  document.title = `Job ${status.job}${document.hidden && !isOver(status) ? '' : `: ${when(status)[0]}`} · Sluice`;
  $('job-title').textContent = `Job ${status.job} · ${status.kind}`;
  // The worst problem comes first, and a job that has one is never green.
  const hue = { critical: 'fault', warning: 'send' }[view.problems[0]?.severity] ?? status.state;
  Object.assign($('job-state'), { textContent: status.state, className: hue });
  const about = [status.user || 'nobody', describeInput(status), `submitted ${clock(status.submitted_unix_ms)}`];
  $('job-about').textContent = about.filter(Boolean).join(', ');
  showProblems('job-problems', view.problems);
  [$('when').textContent, $('when-detail').textContent] = when(status);
  const reason = status.message && status.state !== 'cancelled' ? [status.message.replace(/^waiting/, 'Waiting')] : [];
  const headed = verdict.flatMap((sentence) => sentence.split(/(?<=^Limited by [^:]+): /));
  fill('verdict', [...reason, ...headed.map(capital)].map((line) => make('p', line)));
  fill('bounds', verdict.length && status.report.account?.bounds ? bounds(status.report) : []);
  fill('phases', phases(status));
  $('time-card').hidden = !time.length;
  fill('time', timeRows(time));
  $('samples-card').hidden = !view.samples;
  if (view.samples) showSamples(view.samples, view.sample_warnings);
  showWarnings('sample-warnings', view.sample_warnings ?? []);
  showWarnings('job-warnings', view.warnings);

  const gap = gapInTrace(view);
  Object.assign($('gap'), { hidden: !gap, textContent: gap });
  $('charts').hidden = !trace;
  if (!trace) return;
  const { elapsed_s: elapsedS, remaining_s: remainingS } = status.report;
  // An early estimate can be wild, and must not squeeze what is known into a corner.
  const expectedS = Math.max(elapsedS + (remainingS ?? 0), Math.min(trace.plan?.commit_s ?? 0, 1.25 * elapsedS));
  const endS = Math.max(Math.min(expectedS, 10 * elapsedS), 0.01) * (isOver(status) ? 1 : 1.02);
  [drawProgress, drawTimeLeft, drawSlots, drawWorkers, drawMatrix].forEach((draw) => draw(view, endS));
  const isStaged = status.report.stages.length > 1;
  $('waves-card').hidden = $('stages-card').hidden = !isStaged;
  if (isStaged) [drawWaves, showStages].forEach((draw) => draw(view, endS));
  showFaults(trace, status.report, view.earlier);
}

function when({ state, message, submitted_unix_ms: submittedMs, report }) {
  const end = clock(submittedMs + 1000 * (report.elapsed_s + (report.remaining_s ?? 0)));
  const soFar = `${seconds(report.elapsed_s)} so far`;
  if (state === 'committed') return [seconds(report.elapsed_s), `committed ${end}`];
  if (state === 'failed') return ['Failed', `after ${seconds(report.elapsed_s)}`];
  if (state === 'cancelled') return ['Cancelled', `${report.cancelled_by ? `by ${report.cancelled_by}, ` : ''}after ${seconds(report.elapsed_s)}`];
  if (isStale()) return ['Unknown', `${state} when last heard of`];
  if (state === 'queued') return ['Queued', soFar];
  if (message) return ['Held up', soFar];
  if (report.remaining_s === null) return ['Measuring', soFar];
  if (report.remaining_s >= 0.5) return [`${roughly(report.remaining_s)} left`, `ends about ${end}`];
  // The planner does not foresee a straggler or a hot key, so it has no estimate to give for one.
  const isOverdue = ({ cause, seconds: span }) => ['straggler', 'large_partition'].includes(cause) && span > report.elapsed_s / 4;
  if (report.account?.parts.some(isOverdue)) return ['Overdue', soFar];
  const mapped = Math.floor((100 * report.mapped_bytes) / report.input_bytes);
  return [mapped < 100 ? `${mapped}% mapped` : 'Finishing', soFar];
}

function bounds({ account, bound_s: boundS, elapsed_s: elapsedS, remaining_s: remainingS }) {
  const rows = [
    ['switch alone', 'send', account.bounds.crossing_s],
    ['mapping alone', 'map', account.bounds.mapping_s],
    ['lower bound', 'plan', boundS],
    ['this job', 'ink', elapsedS, remainingS ?? 0],
  ].filter(([, , span]) => span !== null);
  const most = Math.max(...rows.map(([, , ...spans]) => sum(spans)));
  return rows.map(([name, hue, ...spans]) => [
    make('small', name), bar(hue, ...spans.map((span) => span / most)), make('small', seconds(sum(spans))),
  ]);
}

// Each bar begins where the one above it ends, so that together they span the whole time.
function timeRows(rows) {
  const hues = { map: 'map', flush: 'map', shuffle: 'send', reduce: 'reduce', 'second copy': 'committed', start: 'plan', other: 'plan', commit: 'ink', delivery: 'ink' };
  const spans = rows.map((row) => row.seconds);
  const all = sum(spans);
  return rows.map(({ step, seconds: span, why }, index) => [
    make('b', step), make('small', seconds(span)), bar(hues[step] ?? 'receive', sum(spans.slice(0, index)) / all, span / all), make('span', why),
  ]);
}

function phases(status) {
  const { report } = status;
  const parts = (done) => (report.partitions ? `${done.toLocaleString('en')} of ${count(report.partitions, 'part')}` : '');
  const sizes = (done, all) => (all ? `${bytes(done)} of ${bytes(all)}` : '');
  return [
    ['Map', 'map', report.mapped_bytes, report.input_bytes, sizes],
    ['Shuffle', 'send', report.delivered_bytes, shuffleBytes(status), sizes],
    ['Reduce', 'reduce', report.reduced, report.partitions, parts],
    ['Second copy', 'reduce', report.copied, report.partitions, parts],
  ].map(([name, hue, done, all, words]) => make('div', make('b', name), make('small', words(done, all)), bar(hue, done / all)));
}

function showStages({ status: { names, report: { stages, waves, partitions } } }) {
  const passed = (step) => waves.filter((wave) => wave[step] !== null).length;
  $('front').textContent = `${passed('mapped_s')} of ${count(waves.length, 'wave')} mapped, ${passed('copied_s')} finished`;
  fill('stages', stages.map((stage, index) => make(
    'div',
    make('b', names.stages[index] ? `${index + 1}. ${names.stages[index]}` : `Stage ${index + 1}`),
    make('small', `${stage.reduced} of ${count(partitions, 'partition')} reduced`),
    bar(index + 1 < stages.length ? 'receive' : 'reduce', stage.reduced / partitions),
    make('small', `${bytes(stage.delivered_bytes)} shuffled to ${count(stage.reducers, 'reducer')}`),
  )));
}

function gapInTrace({ status, trace, earlier }) {
  if (trace?.inherited) {
    const last = earlier?.moments.at(-1);
    const before = last ? ` The earlier leader had mapped ${bytes(last.mapped_bytes)} and shuffled ${bytes(last.delivered_bytes)} at ${seconds(last.at_s)}, when this page last heard from it.` : '';
    return `A new leader took this job over at ${seconds(trace.since_s)}. It kept what the workers still had, and did the rest again. Its charts and its counts of transfers begin there.${before}`;
  }
  return trace || !isOver(status) ? '' : 'The leader has no charts of this job: it ended before its first task, under an earlier leader, or long ago.';
}

function showFaults({ faults, fault_count: all, inherited, since_s: sinceS }, { remapped_bytes: remapped }, earlier) {
  $('fault-count').textContent = all > faults.length ? `the first ${faults.length} of ${all}` : all || '';
  const row = (time, who, what) => make('div', make('time', time), make('span', make('b', who), ` ${what}`));
  const faultRow = (fault) => row(seconds(fault.at_s), fault.worker, fault.what);
  const unknown = earlier?.moments.length ? 'some earlier faults may be missing' : 'earlier faults are not known';
  const rows = [
    ...(earlier?.faults ?? []).map(faultRow),
    ...(inherited ? [row(seconds(sinceS), 'The leader', `changed; ${unknown}`)] : []),
    ...faults.map(faultRow),
    ...(remapped ? [row('in all', bytes(remapped), 'of input had to be mapped again')] : []),
  ];
  fill('faults', rows.length ? rows : [make('span', 'None.')]);
}
