"""A list as a spreadsheet saves it is read in the console, or its true cause is named."""

from browsing import press, region, shoot, sign_in, tile, token_of
from playwright.sync_api import expect


def review_file(page, content):
    press(page, "link", "Erase")
    file = {"name": "registry.csv", "mimeType": "text/csv", "buffer": content}
    page.get_by_label("Or a registry file").set_input_files(file)
    press(page, "button", "Review")


def test_a_refused_list_is_told_its_cause(page, local):
    sign_in(page, local, token_of(local, "ann"))
    for content, cause in [
        ("patient_id,Surname\n100201,Müller\n".encode("cp1252"), "UTF-8"),
        (b"Opt-outs of January,\npatient_id,Surname\n100201,Doe\n", "title"),
    ]:
        review_file(page, content)
        expect(region(page, "What to mend")).to_contain_text(cause)


def test_a_cell_of_two_lines_is_read_and_repeated_rows_are_named(page, local):
    sign_in(page, local, token_of(local, "ann"))
    review_file(page, b'patient_id,Surname\n100201,Doe\n100201,Doe\n100202,"Roe\nnee Poe"\n')
    expect(tile(page, "Will be found")).to_have_text("2")
    expect(page.get_by_text("Left out 1 row that repeated an earlier patient: 3.")).to_be_visible()
    shoot(page, "repeated-rows")
