// The cluster: its queue of jobs, its nodes and its data sets.

const MAX_NAMED_TILES = 48;

const SAFETY_CLASSES = { awaits_third_copies: 'pending', unknown: 'pending', at_risk: 'fault', unreadable: 'fault.lost' };

const describeInput = (job) => [job.dataset && `data:${job.dataset}`, ...job.names.options].filter(Boolean).join(' ');

function showJobs(jobs, current, leftOut) {
  const entry = (job) => {
    const { elapsed_s: elapsedS, remaining_s: remainingS, input_bytes: size, mapped_bytes: mapped } = job.report;
    const link = make(`a.entry.${job.state}`, make('b', `${job.job} · ${job.kind}`),
      make('small', job.user), make('small.right', when(job)[0]),
      make('small', describeInput(job)), make('small.right', size ? bytes(size) : ''));
    link.title = describeInput(job);
    if (job.state === 'running') link.append(bar('map', remainingS === null ? 0 : Math.min(elapsedS / (elapsedS + remainingS), mapped / size)));
    link.classList.toggle('current', job.job === current);
    return Object.assign(link, { href: `#job-${job.job}` });
  };
  const groups = {
    Running: jobs.filter((job) => job.state === 'running'),
    Queued: jobs.filter((job) => job.state === 'queued'),
    Ended: jobs.filter(isOver).reverse(),
  };
  const listed = Object.entries(groups).map(([name, group]) => (group.length ? [make('h3', name), ...group.map(entry)] : []));
  fill('jobs', [...listed, leftOut ? make('small.more', `${count(leftOut, 'earlier job')} left out; see sluice jobs`) : []]);
  $('to-cluster').classList.toggle('current', !current);
}

function showBrief({ workers, slots, shown: { states } }, problems) {
  const [up, down] = [workers.filter((worker) => worker.up).length, states.filter((state) => state === 'down').length];
  const amiss = problems.length ? [count(problems.length, 'problem')] : [];
  $('cluster-brief').textContent = [count(up, 'worker'), down ? `${down} down` : count(slots, 'slot'), ...amiss].join(', ');
}

// The states, the rows and the notes in `shown` are those that the command line prints.
function showCluster(cluster, { shown }) {
  const workers = cluster.workers.map((worker, at) => ({ ...worker, state: cluster.shown.states[at] })).sort((a, b) => byName(a.name, b.name));
  const up = workers.filter((worker) => worker.up);
  const total = (key) => sum(up.map((worker) => worker[key]));
  document.title = 'Cluster · Sluice';
  $('cluster-about').textContent = `term ${cluster.term}`;
  fill('figures', [
    [`${up.length} of ${workers.length}`, 'workers up'],
    [`${total('mapping')} of ${total('threads')}`, 'threads mapping'],
    [`${cluster.busy_slots} of ${cluster.slots}`, `slots in use, ${bytes(cluster.port_rate)}/s each`],
    ...cluster.uplinks.map((uplink) => [`${uplink.busy_out} out, ${uplink.busy_in} in`, `uplink of ${uplink.rack}, ${count(uplink.slots, 'slot')}`]),
    [cluster.waiting_transfers.toLocaleString('en'), 'transfers waiting'],
    ...(cluster.bytes.loan ? [[bytes(cluster.bytes.loan), 'moved by other engines on borrowed slots']] : []),
    [bytes(total('stored_bytes')), `stored, ${bytes(total('free_bytes'))} free`],
  ].map(([figure, name]) => make('div', make('b', figure), make('small', name))));

  const isDense = workers.length > MAX_NAMED_TILES;
  $('tiles').classList.toggle('dense', isDense);
  fill('tiles', workers.map((worker) => {
    const hue = ['down', 'sick'].includes(worker.state) || (worker.up && worker.failed_disks) ? 'fault' : worker.state !== 'up' ? 'send' : worker.mapping ? 'map' : 'idle';
    return make(`div.${hue}`, isDense ? '' : describeWorker(worker));
  }));
  fill('worker-notes', cluster.shown.notes.map((note) => make('p', note)));
  explain($('tiles'), (x, y, tile) => {
    const worker = workers[[...$('tiles').children].indexOf(tile)];
    return isDense && worker && describeWorker(worker);
  });

  fillTable('schedulers', ['Id', 'Address', 'State'],
    cluster.schedulers.map(({ id, address, leads, up }) => [id, address, leads ? 'leader' : up ? 'up' : 'down']), (at) => !cluster.schedulers[at].up && 'fault');
  fillTable('datasets', ['Name', 'Owner', 'Files', 'Size', 'Copies'], shown.rows, (at) => SAFETY_CLASSES[shown.safety[at]]);
  fill('dataset-notes', shown.notes.map((note) => make('p', note)));
}

function describeWorker(worker) {
  const state = worker.state !== 'up' ? worker.state : worker.mapping ? `${worker.mapping} of ${worker.threads} mapping` : 'idle';
  return `${worker.name}${worker.rack ? ` in ${worker.rack}` : ''}${worker.port_rate ? `\nport of ${bytes(worker.port_rate)}/s` : ''}\n${state}, ${bytes(worker.speed)}/s\n${bytes(worker.stored_bytes)} stored, ${bytes(worker.free_bytes)} free`;
}
