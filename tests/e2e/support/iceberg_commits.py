"""The start of a script that writes an Iceberg table through a catalog."""

PRELUDE = """
import uuid

def of(*xs):
    return pa.table({"x": pa.array(xs, pa.int64())})

def create(name=None, **properties):
    name = name or ("n", uuid.uuid4().hex)
    return catalog.create_table(name, of().schema, location=url, properties=properties)

def die_before_the_commit(*xs):
    '''Leaves all the files of an append, of which the catalog knows nothing.'''
    other = SqlCatalog("other", **catalog.properties)
    other.create_namespace("n")
    other.register_table("n.t", t.metadata_location).append(of(*xs))

def hint(text):
    with t.io.new_output(f"{url}/metadata/version-hint.text").create(overwrite=True) as out:
        out.write(text.encode())

TIDY = {"write.metadata.delete-after-commit.enabled": "true",
        "write.metadata.previous-versions-max": "1"}
"""
