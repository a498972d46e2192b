"""A list as a spreadsheet saves it is read in the console, or its true cause is named."""

from browsing import press, region, shoot, sign_in, tile, token_of
from playwright.sync_api import expect


def review_file(page, content):
    press(page, "link", "Erase")
    file = {"name": "registry.csv", "mimeType": "text/csv", "buffer": content}
    page.get_by_label("Or a registry file").set_input_files(file)
    press(page, "button", "Review")


def test_a_title_row_is_named_and_windows_1252_is_read(page, local):
    sign_in(page, local, token_of(local, "ann"))
    review_file(page, b"Opt-outs of January,\npatient_id,Surname\n100201,Doe\n")
    expect(region(page, "What to mend")).to_contain_text("title")
    review_file(page, "patient_id,Surname\n100201,Müller\n".encode("cp1252"))
    expect(region(page, "Will be found")).to_contain_text("100201")


def test_a_cell_of_two_lines_is_read_and_repeated_rows_are_named(page, local):
    sign_in(page, local, token_of(local, "ann"))
    review_file(page, b'patient_id,Surname\n100201,Doe\n100201,Doe\n100202,"Roe\nnee Poe"\n')
    expect(tile(page, "Will be found")).to_have_text("2")
    expect(page.get_by_text("Left out 1 row that repeated an earlier patient: 3.")).to_be_visible()
    shoot(page, "repeated-rows")
