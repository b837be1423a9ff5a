"""What the cases share: real servers, faults, and a verdict. Standard library only.

`known-issues/run` gives each case its own namespaces and temporary directory.
"""
from .case import ARGUMENTS, CONTROL, PORT, CannotTell, say, until
from .cluster import Cluster, main
from .listings import ids_in, lines, puts
from .programs import FLAGS, JAVA, TESSERA, earlier, finish, must, start, tessera
from .requests import call
