# When is a list that matches somebody still trouble?

**The problem.** [One old match](../bugs/one_old_match_hides_a_registrys_misspelt_ids.md) switched the check of a registry's list off. A spreadsheet spoils only the ids that begin with a zero, so a list that matches in part is the likelier accident.

The options were argued, and only the chosen one was built.

| option | verdict |
|---|---|
| Trouble if no new id matches | Most of a national list is held by nobody, so every quiet week would be a false alarm. It also misses a list with one sound new id. |
| Trouble if far fewer new ids match than old ones did | It can name no cause, and a registry that widens its area looks the same. |
| **Trouble if unknown ids match held patients under another spelling** | Built. That is evidence of patients who were meant and are not erased, and it names the cause. |

**The guards against a false alarm.** One such match may be a stranger, so it takes two with the same cause. A patient whom the list also has under the right spelling does not count, nor does one who is erased. A missing heading counts only if no new id matches as it is.

**It has to last.** On the next night those ids are no longer new, and a sample of the new ones would find nothing. So the trail's event names the ids that showed the trouble, and each later list has them tried again. The trouble ends once they have left the list.

**What is left.** The sample has 1,000 ids, spread evenly over the new ones, so a few spoilt ids among very many can be missed. A request to erase is not tried in this way unless it matches nobody, since that would delay its acknowledgement.
