// What is on the page, and keeping it fresh. While there is no leader, the last picture stays, marked as old, and asking goes on.

const REFRESH_MS = 1000;
const SLOW_REFRESH_MS = 5000;
const LATE_MS = 2500;
const TIMEOUT_MS = 15000;
const ENDED_JOBS = 50;

const page = { job: null, jobs: [], leftOut: 0, problems: [], view: null, slowAt: -Infinity, heardAt: null, round: 0, timer: null };

async function request(path, options) {
  const response = await fetch(`api/v1/${path}`, options);
  if (response.ok) return response;
  const { error } = await response.json().catch(() => ({ error: `the answer was ${response.status}` }));
  throw Object.assign(new Error(error), { status: response.status });
}

const ask = async (path, method = 'GET') => (await request(path, { method, signal: AbortSignal.timeout(TIMEOUT_MS) })).json();

// The job in the address. Without one, the page follows the largest running job, and stays on it when it ends.
function chosenJob(jobs) {
  if (location.hash) return Number(location.hash.match(/^#job-(\d+)$/)?.[1]) || null;
  const running = jobs.filter((job) => job.state === 'running').sort((a, b) => b.report.input_bytes - a.report.input_bytes);
  return running[0]?.job ?? page.job ?? jobs.at(-1)?.job ?? null;
}

// The page's copy of an ended job's trace outlives the leader's.
function withKeptTrace(view, kept) {
  const isSame = ['job', 'submitted_unix_ms', 'state'].every((key) => view.status[key] === kept?.status[key]);
  return !view.trace && isSame && isOver(view.status) ? { ...view, trace: kept.trace, time: kept.time } : view;
}

// A new leader has no history of the job, so the page keeps what earlier leaders have told it.
function withEarlierTerms(view, kept) {
  if (!['job', 'submitted_unix_ms'].every((key) => view.status[key] === kept?.status[key])) return view;
  const sinceS = view.trace?.since_s ?? Infinity;
  const seen = (key) => [...(kept.earlier?.[key] ?? []), ...(kept.trace?.[key] ?? [])].filter(({ at_s: atS }) => atS < sinceS);
  const isNewTerm = view.trace?.inherited ?? true;
  return isNewTerm ? { ...view, earlier: { moments: seen('moments'), faults: seen('faults') } } : view;
}

async function load(isCurrent) {
  const { jobs, left_out: leftOut } = await ask(`jobs?ended=${ENDED_JOBS}`);
  const job = chosenJob(jobs);
  const isSlowDue = performance.now() - page.slowAt > SLOW_REFRESH_MS;
  // Only its delivery, its copies and its warnings change after a job's end.
  const canWait = page.view?.status.job === job && isOver(page.view.status) && !isSlowDue;
  const asRefusal = (error) => ([400, 403, 404].includes(error.status) ? { refusal: error.message } : Promise.reject(error));
  const [answer, nodes, catalog, health] = await Promise.all([
    job && (canWait ? page.view : ask(`jobs/${job}/trace`).catch(asRefusal)),
    (!job || isSlowDue) && ask('nodes'),
    !job && ask('datasets'),
    (!job || isSlowDue) && ask('problems'),
  ]);
  if (!isCurrent()) return;
  const view = answer?.status ? withEarlierTerms(withKeptTrace(answer, page.view), page.view) : null;
  Object.assign(page, { job, jobs, leftOut, view, heardAt: Date.now() }, health, nodes && { slowAt: performance.now() });
  [$('job').hidden, $('cluster').hidden] = [!view, !!job];
  $('cancel').hidden = !view?.status.may_cancel;
  showProblems('problems', page.problems);
  showTrouble(answer?.refusal ? `Job ${job} cannot be shown: ${answer.refusal}` : '', false);
  if (nodes) showBrief(nodes, page.problems);
  if (!job) showCluster(nodes, catalog);
  else if (!view) document.title = 'Sluice';
  else if (!canWait) showJob(view);
}

function showTrouble(trouble, isOld) {
  const [age, wasOld] = [isOld && page.heardAt ? ` These figures are from ${clock(page.heardAt)}.` : '', isStale()];
  Object.assign($('trouble'), { hidden: !trouble, textContent: `${capital(trouble).replace(/\.$/, '')}.${age}` });
  document.body.classList.toggle('stale', isOld);
  // The last picture must not pass for that of another job.
  if (isOld) $('job').hidden = !page.view || chosenJob(page.jobs) !== page.job;
  showJobs(page.jobs, page.job, page.leftOut);
  if (isOld !== wasOld) redraw();
}

async function refresh() {
  clearTimeout(page.timer);
  const round = ++page.round;
  const isCurrent = () => round === page.round;
  const late = setTimeout(() => isCurrent() && !isStale() && showTrouble('Waiting for an answer', true), LATE_MS);
  await load(isCurrent).catch((error) => {
    if (isCurrent()) showTrouble(error.status ? error.message : `Out of touch with the cluster (${error.message})`, true);
  });
  clearTimeout(late);
  if (isCurrent() && !document.hidden) page.timer = setTimeout(refresh, REFRESH_MS);
}

async function saveReport(job) {
  const href = URL.createObjectURL(await (await request(`jobs/${job}/report`)).blob());
  Object.assign(make('a'), { href, download: `job-${job}.html` }).click();
  setTimeout(() => URL.revokeObjectURL(href), TIMEOUT_MS);
}

const redraw = () => page.view && !$('job').hidden && showJob(page.view);
addEventListener('resize', redraw);
matchMedia('(prefers-color-scheme: dark)').addEventListener('change', redraw);

if ($('saved')) {
  document.body.classList.add('saved');
  $('job').hidden = false;
  page.view = JSON.parse($('saved').textContent);
  redraw();
} else {
  $('cancel').onclick = () => {
    const { job } = page;
    if (confirm(`Cancel job ${job}? Its work so far is lost.`)) ask(`jobs/${job}/cancel`, 'POST').then(refresh, (error) => alert(error.message));
  };
  $('save').onclick = async () => {
    $('save').disabled = true;
    await saveReport(page.job).catch((error) => alert(`The report was not saved: ${error.message}`));
    $('save').disabled = false;
  };
  document.addEventListener('visibilitychange', redraw);
  addEventListener('hashchange', refresh);
  document.addEventListener('visibilitychange', refresh);
  refresh();
}
