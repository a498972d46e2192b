// Reads patient ids from a list or a CSV file. A misread id would leave the patient in place, or erase another,
// so anything ambiguous is refused.

const CELL = /(?: *"((?:[^"]|"")*)" *|([^,;\t"\r\n]*))([,;\t]|\r\n|\r|\n|$)/y;

function rowsOf(text) {
  const rows = [[]];
  CELL.lastIndex = 0;
  for (;;) {
    const match = CELL.exec(text);
    if (!match) throw new Error(`line ${rows.length} has a stray quotation mark`);
    const [, quoted, bare, end] = match;
    rows.at(-1).push(quoted?.replaceAll('""', '"') ?? bare.trim());
    if (!end) return rows;
    if (/[\r\n]/.test(end)) rows.push([]);
  }
}

/**
 * The distinct ids in `text`, each with the first line that has it: one to a line, or the column headed `patient_id`.
 * Spaces count only inside quotes.
 */
export function patientIds(text) {
  const lines = rowsOf(text).map((cells, index) => ({ cells, number: index + 1 })).filter(({ cells }) => cells.some(Boolean));
  const heading = lines[0]?.cells.findIndex((cell) => cell.toLowerCase() === "patient_id") ?? -1;
  const width = heading < 0 ? 1 : lines.shift().cells.length;
  const encoder = new TextEncoder();
  const firstLines = new Map();
  for (const { cells, number } of lines) {
    if (cells.length !== width) {
      throw new Error(`line ${number} has ${cells.length} columns; give one id to a line, or head a column patient_id`);
    }
    const id = cells[Math.max(heading, 0)];
    // In SYSTEM|VALUE, each half may have the full length.
    if (id.split(/\|(.*)/s, 2).some((half) => !half || encoder.encode(half).length > 128)) throw new Error(`the id on line ${number} must have 1 to 128 bytes`);
    if (!firstLines.has(id)) firstLines.set(id, number);
  }
  if (!firstLines.size) throw new Error("there is no id to erase");
  return [...firstLines].map(([patient_id, line]) => ({ patient_id, line }));
}

export async function textOf(file) {
  const bytes = await file.arrayBuffer();
  try {
    const text = new TextDecoder("utf-8", { fatal: true }).decode(bytes);
    if (!text.includes("\0")) return text;
  } catch { /* Refused below. */ }
  throw new Error("the file must be plain text or CSV, in UTF-8");
}
