"""A privacy office that takes letters to patients while the faults strike."""
import json
import random
import re

from scenes import Scenes


def read_letter(reply: str) -> dict:
    """What a letter claims, and the hospitals that it says have deleted records."""
    title, *paragraphs = json.loads(reply)["text"].splitlines()
    text = "\n".join(paragraphs)
    deleters = re.search(r"^By \d[^,]*, (.*) had deleted the records", text, re.MULTILINE)
    return {"is_finished": "not finished" not in title, "found_nothing": "no records" in title, "has_lost_notes": "computer failure" in text,
            "is_out_of_use": "may still make use" not in text, "is_purged": "had been deleted by" in text or bool(deleters),
            "hospitals": re.findall(r"site-\d+", deleters[1]) if deleters else [], "late_hospitals": re.findall(r"turned out that .*?(site-\d+)", text),
            "has_id": "MRN" in reply}


class LetterClients(Scenes):
    def take_letter(self, rng: random.Random, _: object) -> None:
        """The lookups before and after it show what the letter should have said."""
        if id := self.ids.get(patient := rng.choice(rng.choice([self.asked, self.asked[-10:]]) or [None])):
            site = rng.choice(self.members)
            look_up = lambda: self.call("lookup", site, "/v1/erasures/lookup", {"ids": [id]})
            look_up()
            self.call("letter", site, f"/v1/erasures/{id}/letter", who="bob", keep=read_letter, patient=patient)
            look_up()
