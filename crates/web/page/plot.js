// A canvas with time along the bottom. The wide charts have the same margins, so that their times line up.

const WIDE = { left: 76, right: 76, top: 8, bottom: 20 };
const TIME_STEPS = [0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1, 2, 5, 10, 20, 30, 60, 120, 300, 600, 1200, 1800, 3600, 7200, 21600];

const colour = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`).trim();
const channels = (name) => colour(name).match(/\w\w/g).map((hex) => parseInt(hex, 16));

class Plot {
  constructor(id, { endS = 1, most = 1, margin = WIDE }) {
    const [canvas, scale] = [$(id), devicePixelRatio];
    const { clientWidth: width, clientHeight: height } = canvas;
    Object.assign(canvas, { width: width * scale, height: height * scale });
    Object.assign(this, { canvas, endS, most, pen: canvas.getContext('2d') });
    Object.assign(this, { left: margin.left, right: width - margin.right, top: margin.top, bottom: height - margin.bottom });
    Object.assign(this, { width: this.right - this.left, height: this.bottom - this.top });
    this.pen.scale(scale, scale);
    Object.assign(this.pen, { font: `11px ${getComputedStyle(canvas).fontFamily}`, textBaseline: 'middle', lineJoin: 'round' });
  }

  x(atS) { return this.left + (this.width * Math.min(atS, this.endS)) / this.endS; }
  y(value) { return this.bottom - this.height * Math.min(value / this.most, 1); }
  timeAt(x) { return ((x - this.left) / this.width) * this.endS; }

  text(words, x, y, textAlign = 'left', hue = 'muted') {
    Object.assign(this.pen, { textAlign, fillStyle: colour(hue), globalAlpha: 1 }).fillText(words, x, y);
  }

  box(hue, x, y, width, height, globalAlpha = 1) {
    Object.assign(this.pen, { fillStyle: colour(hue), globalAlpha }).fillRect(x, y, width, height);
  }

  trace(points) {
    this.pen.beginPath();
    points.forEach(([atS, value]) => this.pen.lineTo(this.x(atS), this.y(value)));
  }

  line(hue, points, { lineWidth = 2, dash = [] } = {}) {
    this.trace(points);
    this.pen.setLineDash(dash);
    Object.assign(this.pen, { strokeStyle: colour(hue), lineWidth, globalAlpha: 1 }).stroke();
  }

  area(hue, points, globalAlpha) {
    if (!points.length) return;
    this.trace([[points[0][0], 0], ...points, [points.at(-1)[0], 0]]);
    Object.assign(this.pen, { fillStyle: colour(hue), globalAlpha }).fill();
  }

  levels(values, label) {
    for (const value of values) {
      this.box('rule', this.left, Math.round(this.y(value)), this.width, 1);
      this.text(label(value), this.left - 8, this.y(value), 'right');
    }
  }

  times() {
    const fits = (step) => (this.width * step) / this.endS >= 64;
    const step = TIME_STEPS.find(fits) ?? 86400 * Math.ceil(this.endS / 86400 / 4);
    const [unit, name] = step >= 3600 ? [3600, 'h'] : step >= 60 ? [60, 'min'] : [1, 's'];
    for (let nth = 0; nth * step <= this.endS; nth++) {
      const label = nth ? `${+((nth * step) / unit).toFixed(2)} ${name}` : '0';
      this.text(label, this.x(nth * step), this.bottom + 12, 'center');
    }
  }

  // Marks what this leader did not see or the job spent in the queue, and the present.
  frame({ status, trace }, labelled) {
    const unseen = this.x(trace.since_s) - this.left;
    if (unseen >= 2) this.box('muted', this.left, this.top, unseen, this.height, 0.08);
    if (labelled && unseen > 130) {
      const why = trace.inherited ? 'under an earlier leader' : 'in the queue';
      this.text(why, this.left + unseen / 2, this.top + this.height / 4, 'center');
    }
    if (!isOver(status)) this.box('muted', Math.round(this.x(status.report.elapsed_s)), this.top, 1, this.height, 0.5);
    this.times();
  }

  // Draws a picture with one pixel for each cell. `paint(column, row)` gives a cell's red, green and blue.
  cells(columns, rows, paint, width = this.width) {
    if (!columns || !rows) return;
    const picture = new ImageData(columns, rows);
    for (let row = 0, at = 0; row < rows; row++) {
      for (let column = 0; column < columns; column++, at += 4) {
        const cell = paint(column, row);
        for (let channel = 0; channel < 3; channel++) picture.data[at + channel] = cell[channel];
        picture.data[at + 3] = 255;
      }
    }
    const buffer = new OffscreenCanvas(columns, rows);
    buffer.getContext('2d').putImageData(picture, 0, 0);
    Object.assign(this.pen, { imageSmoothingEnabled: false, globalAlpha: 1 });
    this.pen.drawImage(buffer, this.left, this.top, width, this.height);
  }
}

// Lays `over` on `under`, in place.
function tint(under, over, opacity) {
  for (let channel = 0; channel < 3; channel++) under[channel] += (over[channel] - under[channel]) * opacity;
  return under;
}
