# Where do the redesigns stand?
