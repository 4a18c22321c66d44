"""Converts simulated labs to an Excel workbook or to hourly records, in constant memory."""

import csv
import string
import zipfile
from pathlib import Path

NAMESPACE = "http://schemas.openxmlformats.org"
SHEET_NAMESPACE = f"{NAMESPACE}/spreadsheetml/2006/main"
RELATIONSHIP_NAMESPACE = f"{NAMESPACE}/officeDocument/2006/relationships"
CONTENT_TYPE = "application/vnd.openxmlformats-officedocument.spreadsheetml"
# The limit of a worksheet. Further rows are omitted.
MAX_ROW_COUNT = 1 << 20
COLUMN_NAMES = [
    prefix + letter for prefix in ("", "A") for letter in string.ascii_uppercase
]


def _format_relationship(kind: str, target: str) -> str:
    return (
        f'<Relationships xmlns="{NAMESPACE}/package/2006/relationships"><Relationship '
        f'Id="r1" Type="{RELATIONSHIP_NAMESPACE}/{kind}" Target="{target}"/></Relationships>'
    )


PARTS = {
    "[Content_Types].xml": f'<Types xmlns="{NAMESPACE}/package/2006/content-types">'
    f'<Override PartName="/xl/workbook.xml" ContentType="{CONTENT_TYPE}.sheet.main+xml"/>'
    f'<Default Extension="xml" ContentType="{CONTENT_TYPE}.worksheet+xml"/></Types>',
    "_rels/.rels": _format_relationship("officeDocument", "xl/workbook.xml"),
    "xl/_rels/workbook.xml.rels": _format_relationship(
        "worksheet", "worksheets/sheet1.xml"
    ),
    "xl/workbook.xml": f'<workbook xmlns="{SHEET_NAMESPACE}" xmlns:r="{RELATIONSHIP_NAMESPACE}">'
    '<sheets><sheet name="labs" sheetId="1" r:id="r1"/></sheets></workbook>',
}


def _format_row(row_number: str, values: list[str]) -> bytes:
    cells = [
        f'<c r="{column}{row_number}" t="inlineStr"><is><t>{value}</t></is></c>'
        if value[0].isalpha()
        else f'<c r="{column}{row_number}"><v>{value}</v></c>'
        for column, value in zip(COLUMN_NAMES, values)
        if value
    ]
    return f'<row r="{row_number}">{"".join(cells)}</row>'.encode()


def write_workbook(csv_path: Path, output_path: Path) -> None:
    """Write the simulator's `csv_path`, whose cells need no XML escaping, as one worksheet."""
    with zipfile.ZipFile(
        output_path, "w", zipfile.ZIP_DEFLATED, compresslevel=1
    ) as archive:
        for name, content in PARTS.items():
            archive.writestr(name, content)
        with (
            csv_path.open(newline="") as records,
            archive.open("xl/worksheets/sheet1.xml", "w") as sheet,
        ):
            sheet.write(f'<worksheet xmlns="{SHEET_NAMESPACE}"><sheetData>'.encode())
            for row_number, values in zip(
                range(1, MAX_ROW_COUNT + 1), csv.reader(records)
            ):
                sheet.write(_format_row(str(row_number), values))
            sheet.write(b"</sheetData></worksheet>")


def write_hourly_records(csv_path: Path, output_path: Path) -> None:
    """Give every 24 consecutive rows of `csv_path` to one patient, with the field `hour`."""
    with csv_path.open() as source, output_path.open("w") as output:
        output.write(f"hour,{next(source)}")
        for index, line in enumerate(source):
            output.write(f"{index % 24},p{index // 24},{line.partition(',')[2]}")


def format_hourly_schema(labs_schema: str) -> str:
    """Return the schema of the table `hourly`: the labs, with three derived columns."""
    header = labs_schema.replace("name: labs", "name: hourly\ntime: {name: hour}", 1)
    return header + "".join(
        f"    - {{name: respiratory_rate_{index}, type: integer, min: -100, max: 150, "
        f"derive: {{from: respiratory_rate, {setting}}}}}\n"
        for index, setting in enumerate(
            ("lag: 6", "change: 3", "aggregate: max, window: 12")
        )
    )
